# All keys shared the inside of a schema's default

**Mended.** Wrong answer.

## How it showed

Found by an independent test of services in Python and TypeScript. Bob's stored row had Ada's card.

## Cause

Zod copies only the top level of a default. A Python dataclass likewise shares a default that is a tuple or a frozen dataclass.

## Fix

Both SDKs copy what a default gives.

## Test

`tools/cases/run workers/default-is-shared`, and "no two readings share the inside of a default" in both SDKs.

## Cost

A copy of each value that has had a default filled in.
