# Bugs

One file for each bug that has been fixed, or that a fix was tried for: how it showed, what caused it, how it was fixed, what that
cost, and which test shows it. A file has the name of its case in [tests/reproducers](../../tests/reproducers), or of the first if one bug had several.
