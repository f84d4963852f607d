# A history quoted a refusal that was then rolled back

**Mended.** Wrong answer.

Found by an independent test of speculation.

## How it showed

An endless retry was refused because of an unsaved booking. The run's history named that guest, who was never saved.

## Cause

A try in place is not journaled, so its home kept the refusal's reason without its tag.

## Fix

The service sends a provisional refusal home only once it is durable. Keeping the tag at the home would also have needed a rule for forgetting a lost reason.

## Test

`tools/cases/run speculation/history_quotes_lost_work`.

## Cost

The pause between two tries in place begins a flush later.
