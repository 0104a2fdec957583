// CMake needs one source file in the target that holds the tests' precompiled header.
