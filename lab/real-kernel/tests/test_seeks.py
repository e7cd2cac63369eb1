import unittest
from collections import Counter, defaultdict

from seeks import VISIT, Layout


class LayoutTest(unittest.TestCase):
    def test_charges_each_request_to_the_file_that_last_held_its_place(self):
        layout = Layout(1 << 20)
        layout.mark("temp_shuffle_7", 8192, 16384)
        layout.mark("blk_17", 8192, 8192)
        layout.mark("blk_17_1001.meta", 65536, 4096)
        visits = [(8192, 4096, 0, 0.25), (12288, 4096, 0, 0), (16384, 8192, 1, 0.5),
                  (65536, 4096, 0, 1), (0, 4096, 1, 2)]
        totals = defaultdict(Counter)

        layout.charge(b"".join(VISIT.pack(*visit) for visit in visits), totals)

        self.assertEqual(totals, {
            "read table": {"bytes": 8192, "seeks": 1, "seek_s": 0.25},
            "write spill": {"bytes": 8192, "seeks": 1, "seek_s": 0.5},
            "read table checksum": {"bytes": 4096, "seeks": 1, "seek_s": 1},
            "write file system": {"bytes": 4096, "seeks": 1, "seek_s": 2},
        })
