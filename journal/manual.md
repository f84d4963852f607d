# A manual in folders, and examples that CI runs

**Problem.** The manual was 37 pages and 79,000 words in one folder. Its rules were in Rust's names, and the SDKs' READMEs said them twice more. A new user found no `pip install` in the README,
could not tell which kind of effect to choose, and met the rules for twins before the first retry. Python and TypeScript examples were fragments that nothing checked. Releases were named by their commits.

## The shape

| option | verdict |
|---|---|
| Cut to about 30,000 words | Not done. On reading, most of the length is limits and edge cases that still hold, which the tests of the promises rely on. Little was diary. |
| Tabs for the three languages | Not used. They need a site generator, and the pages are read as plain Markdown. |
| **Guides that say what to do, and reference pages for the rest** | Chosen. `start`, `concepts`, `coding` and `operating` are for reading, and `reference` for look-up. |

| words; those with "about" are estimates | |
|---|--:|
| `docs/` before | 79,000 |
| new: the Python tutorial, the page for users of Temporal and DBOS, and examples in three languages | about +4,000 |
| from the SDKs' READMEs, which lost 3,700 | about +2,000 |
| moved beside their code: the worker protocol, Skylark's API and the drivers' guide | −11,500 |
| moved to the journal: [past runs](earlier-figures.md) | about −1,800 |
| removed: what two pages said, and what a command's own errors say | about −3,000 |
| `docs/` after, and before this release's last features added their pages | 69,000 |

**So the manual is better ordered, and not much shorter.** The README went from 1,600 words to about 650. The changelog went from 11,300 to 6,800, by moving [two releases' notes](release-notes.md) here.

## Checking it

| what | how | why not otherwise |
|---|---|---|
| links and anchors | lychee, offline, in a second | |
| a coding page | Its blocks of one language are one module, with each line at its number in the page. That is type-checked and loaded, and its tests are run | Files that are pasted into pages need a build step, and drift when someone edits the page |
| the tutorial and the README | A script of 100 lines writes the titled blocks to files, and runs the `console` blocks, with doctest's matching of output | A transcript runner such as cram has no second terminal, and no files that grow |

Loading a module declares its code, so the SDK's checks at registration run. Most examples' workflows are not run, since they call services that are on other pages or do not exist.
The pages' checks take about 10 s, and the tutorial 30, beside other checks.

**What they did not catch.** [A tester who used only the manual](newcomer-2.md) was misled three times, each by a sentence or a table, and never by an example.
