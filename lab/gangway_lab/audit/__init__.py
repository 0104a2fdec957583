"""Checks a lab's record against Gangway's promises. It shares no code with the migrator.

Each check reads the Record and yields one sentence for every violation.
"""
