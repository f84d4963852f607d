# Where the manual of `6fd6bd7e` disagreed with itself

[An independent reading](finds/promises.md) listed 29 contradictions, C1 to C29, and the promises that had been weakened, as W rows.
A *correction* changes only a sentence, where two pages disagreed or no code could keep it. It is not a fix.
A model that had not written the corrections read them. It rejected eight wordings, one of which weakened a promise that the code keeps, and those now have its text.

| row | outcome |
|---|---|
| C1 | The speed target. It is not met, and every page says so. |
| C2, W28 | **Open:** [crashes can close over 1% of a short run's calls](bugs/crashes-leave-many-unresolved.md), and [a stop can outlast 4 s](bugs/stop-outlasts-its-limit.md). |
| C3, C7, C8, C9 | No change. Kills, growth, the operator's routes and cluster files' defaults are beyond what Skylark's contract describes. |
| C4 | **Open in part:** [a second restart within 5 s](bugs/second-restart-waits.md) stalls a shard. That is a second fault. |
| C5 | **Open** for other applications' code, as the known issues say. [Floods of requests](bugs/ingress-outruns-its-budget.md) could end Skylark's nodes too, and that is mended. |
| C6 | No change. "What they rest on" follows the promises, and [the losses that are left](bugs/histories-that-look-alike.md) are known issues. |
| C10, C29 | The known issues were rewritten. They point to the runs that were never explained. |
| C11 | Corrected: the guarantees name the released rows that keys shared. |
| C12, C13, C14 | Corrected: promises 2 and 8 speak of at-most-once effects, closed calls, and code that never ends. No runtime could keep them as they were. |
| C15 | **Open:** long cycles, and [cycles through permits](bugs/permit-deadlock.md). The guide names both. |
| C16 | Corrected: a node that may be out of date answers 503. W2's 401 would be a wrong final answer for a new token. |
| C17 | Mended: one rule now says which losers are undone, in all three languages. |
| C18 | Corrected: the promise of 50 ms points to the two limits that other pages had. K122 stays listed. |
| C19, W3 | Mended for tokens. The rise under steady load is K58, which is **open.** |
| C20, C21, C22 | Corrected to agree with the measurements, and with the page on faulty code. |
| C23, C24 | Corrected: the page on values says where workers differ. |
| C25 | A wrong clock [no longer needs a deletion](bugs/wrong-clock-uses-times-up.md). Mended: a deleted schedule's cursor is kept. |
| C26, C27, C28 | Corrected: each claim now has the exception that followed it. |
| W9 to W12 | The eased and dropped goals are back in the guides, as not met. |
| W30 | **Open:** [a paused caller's late call](bugs/limits-miss-unseen-uses.md) can pass a rate. |
| W31 | Mended, unless the shard's leader has missed the revocation too. |
