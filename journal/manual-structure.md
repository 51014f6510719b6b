# One path through the manual

## Problem

The manual had grown to about 76,000 words in one list of pages. The pages that a PostgreSQL operator needed first gave every special case beside the procedure, and used terms such as *gate* and *seal* before any page had defined them.

## Options

| Option | Verdict |
| --- | --- |
| Shorten the pages | Not built. The sentences were already too dense, and each one states a limit that some user meets. |
| Write a guide beside the existing pages | Not built. Every requirement would be stated twice, and the two copies would drift apart. |
| **Split each page into a procedure and its reference** | Chosen. Installation, the tutorials and the six guide pages have about 8,700 words. The special cases moved to reference pages. |

## The journal's index

The index is generated from each entry's file name, title and headings. Front matter with a kind and an area would be exact, but needed an edit of over 500 entries.
The patterns put a few entries in a neighboring area. No test checks that the index is current, so a new entry cannot fail the build.
