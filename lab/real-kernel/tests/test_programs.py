import tempfile
import unittest
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

from programs import Programs


class ProgramsTest(unittest.TestCase):
    def test_a_failure_names_the_log_where_the_user_finds_it(self):
        failed = nullcontext(SimpleNamespace(communicate=lambda _: [""], returncode=1))
        with tempfile.TemporaryDirectory() as scratch:
            for hosts, log in (6, "master/prepare/tables.log"), (None, "prepare/tables.log"):
                programs = Programs(SimpleNamespace(scratch=Path(scratch), name="master", hosts=hosts), "prepare")
                with self.assertRaisesRegex(SystemExit, f"See {scratch}/{log} "):
                    programs.finish("tables", failed)
