import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from night_data import AnswersOfFirstRun
from races import parse_race


class AnswersOfFirstRunTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        # The real one needs root, and the kit's queries.
        files = patch("night_data.answers_file", lambda _, seed, prefix: Path(directory.name, f"{prefix}-{seed}"))
        files.start()
        self.addCleanup(files.stop)
        self.work = parse_race("night-1/direct")[0].work

    def start(self, race):
        return AnswersOfFirstRun(SimpleNamespace(runs=parse_race(race)), {1})

    def test_later_runs_and_later_commands_are_held_to_the_first_answers(self):
        self.start("night-1/direct,foreflow").right_answers(self.work, {"job": "first"})
        self.assertEqual(self.start("night-1/foreflow").right_answers(self.work, {"job": "other"}), {"job": "first"})

    def test_foreflow_never_gives_the_right_answers(self):
        with self.assertRaisesRegex(SystemExit, "must be direct"):
            self.start("night-1/foreflow,direct")

    def test_a_first_run_that_left_a_job_unanswered_is_not_kept(self):
        with self.assertRaisesRegex(SystemExit, "did not answer every job"):
            self.start("night-1/direct").right_answers(self.work, {"job": "first", "failed": None})
        with self.assertRaisesRegex(SystemExit, "must be direct"):
            self.start("night-1/foreflow")
