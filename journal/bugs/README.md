# Bugs

One file for each bug that has been fixed, or that a fix was tried for: how it showed, what caused it, how it was fixed, what that
cost, and which test shows it. A file has the name of its case in [tests/reproducers](../../tests/reproducers), or of the first if one bug had several.

Each file says who found the bug. For those from before 0c457dc2, that was worked out afterwards, from the first hunt's lists and the commit that first recorded the bug.

[The known issues](../../docs/known-issues.md) are the only list of the bugs that are still open.
