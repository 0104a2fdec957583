"""A control host stands in rack r01, which has the lowest cap that is accepted. The store then grows to
many times its size, while that host is cut off. It must catch up within that cap.

control: the store does not grow, and as many bytes are only in its log.
"""

# Slow: it takes about a minute.

import sys

from catching_up import catch_up_under_the_lowest_cap, small_lab
from steps import judge
from test_cap import put_a_follower_in_r01


def case():
    with small_lab() as lab:
        behind, _ = put_a_follower_in_r01(lab)
        return catch_up_under_the_lowest_cap(lab, behind, grows="control" not in sys.argv)


judge(case)
