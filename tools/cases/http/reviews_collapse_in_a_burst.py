"""examples/reviews, as its README starts it, is given 1,000 reviews within a few seconds. Nothing fails.

The control submits them 200 at a time, and has them all in some 25 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from reviews_lab import Reviews, make_venv, sql


def case():
    reviews, batch, seconds = Reviews(), 200 if lab.CONTROL else 1000, 300 if "--long" in sys.argv else 50
    reviews.start_worker()
    end = time.monotonic() + seconds
    for first in range(0, 1000, batch):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda it: reviews.submit(f"review-{it}", f"product-{it}"), range(first, first + batch)))
        while (stored := int(sql("-c", "SELECT count(*) FROM reviews"))) < first + batch and time.monotonic() < end:
            time.sleep(0.2)
    return stored == 1000, f"1,000 reviews are stored within {seconds} s", stored


lab.main(case, make_venv)
