"""Altering, cloning, renaming and loading tables, as the guides describe them."""
