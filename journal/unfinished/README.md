# Fixes that are not finished

Each patch is a draft for one cause of `tests/defects`. None has passed CI, and some have never been compiled.
Apply one with `git apply -3`, finish it, and delete it here.
