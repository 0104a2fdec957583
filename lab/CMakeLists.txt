# The lab's programs.
