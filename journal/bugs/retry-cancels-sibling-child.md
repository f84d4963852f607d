# Trying one gathered child again cancelled the other

**Partly mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A Python workflow tried a failed hotel again, and then joined its flight under the same id. The flight had been cancelled, and the run ended as cancelled, in doubt.

## Cause

[A failed `gather`'s child is given up before a second try](second-try-passes-python-child.md), and any work that shared a key with it counted as one.

## Fix

Another try of the code that failed beside the child, on the same keys, does not count. The workflow has run those two together before.

## What is left

Other code on a shared key, such as a fallback, still gives the child up, and the join then fails as a defect that says why. Until the run joins the child or ends, a fallback for the failed part looks like one for the child.
If the child were kept and never joined, its undo would reverse the fallback in a run that succeeds, which is worse.

| attempt | why not |
|---|---|
| Spare the child whenever the failed part had the same key | In a trip whose fallback books the same seat as the flight, and which never joins the flight, the seat was then free after 30 successful runs of 30. With the child given up first, it was held in all 30. |
| Spare it, and have its cancellation leave out the undos that its parent has since repeated | Judged on paper. A spared child that fails by itself is never cancelled, and still reverses the fallback. A fallback that needs the seat which the child holds is refused. |
| Start the child again under another id | Clients and keys go by that id. |
| Read the workflow's bytecode, and keep the child if every way to a `return` joins it ([the patch](../kept-children.patch)) | It was built, and the case passed. But [it lost data](kept-child-reverses-fallback.md), and a narrower rule still would after a deploy. It was undone. |

Where the join depends on the fallback's result, no decision is right for both outcomes: the child must be gone before a fallback that replaces it, and alive for a join.

## Test

`tools/cases/run reports/retry_cancels_sibling_child`. `reports/fallback_cancels_sibling_child` is expected to fail. The other history is in `sdks/python/tests/test_given_up_children.py`.

## Cost

A run keeps the commands that failed while it had a child open.
