# The checkout ids `.` and `..` went into the gateway's path as they were

**Partly mended.** Security.

## How it showed

By reading. A server that tidies paths takes `/charges/../resolve` for `/resolve`. So a client could aim a `POST` at another route, and its
charge would never be resolved.

## Cause

Those are valid ids, and ids were thought to need no escaping.

## Fix

They are percent-encoded in the path, and the fake gateway decodes it. Refusing them would change what clients were promised.

## Test

`an_id_of_dots_is_escaped_in_the_path_and_resolves_its_own_charge`, in Skylark's `gateway.rs`.

## Cost

A gateway must decode its paths, as HTTP asks. One that tidies them after decoding still cannot resolve these two ids.
No spelling avoids that, since the contract both allows the ids and puts them in the path. `an_id_of_dots_is_resolved_by_a_gateway_that_tidies_paths_after_decoding` is expected to fail.
