"""The Django database backend: set `ENGINE` to "lazypage.django"."""
