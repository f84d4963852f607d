# A stranger's flood of open connections kept every new client of that ingress waiting

**Partly mended.** Security.

Found by [an earlier attack on the ingress](../security.md).

## How it showed

New clients and health checks waited behind the flood in the kernel's queue, which moved by 1,024 connections in two seconds.

## Cause

Connections got their places strictly in order.

## Fix

Once the pool has seen a flood, it accepts at once and tells connections apart by their address. Those from the addresses that hold most places wait in order, 4,096 at most. Any other takes a place from them.

Closing the flood's oldest for every newcomer would also let in clients at the flood's own address. But a large honest crowd with slow handshakes looks like a flood, and none of it would ever finish.

## Test

`a_flood_of_open_connections_keeps_no_client_at_another_address_waiting`.

## Cost

A flood can hold up to 4,096 more files, and never over a quarter of those for clients. A restart closes the connections that wait there.

## What is left

It takes the pool 10 s to recognise a flood. A client that shares the flood's address still waits, and so does everyone if the flood has some five hundred addresses, or the file limit is too low to hold its connections. Behind a proxy, one request with a token still lifts the pool's limits for all who share that connection.
`a_flood_of_open_connections_keeps_no_client_at_its_own_address_waiting` is expected to fail.
