"""A lab spread over separate machines, with one host on each. See lab/README.md.

Nothing here reaches another machine to run anything: an outside tool starts the same commands on
each, strikes the faults, and brings the packs back.
"""
