# Servers, streams and the night's end

## The problem

At 94778937 every run that ended well was learnt as a job of the night in which it began. A SQL server was passed over only while it still ran.
Once it had been restarted after four days, its next run got that length. The forecast was 92 hours late, the critical path was the server
alone, and the order weighed every shuffle against a night of four days. We knew from listing such runs to a real controller.

A resource manager does not say what kind of application it lists: a Thrift server, a stream and a batch job are all `SPARK`. Only times can tell.

## Options

These were weighed against the forms in `LongLivedTest`. Only the last was built.

| Leave out | Fails on |
|---|---|
| A run that outlasts the period | A server that is restarted daily, one that is up in office hours, and a stream that fails every few hours. The restarted server also keeps the night open, as an unknown job that runs |
| Every run of a name that once did | A batch job that hung over a weekend, which would vanish from the forecast for a week |
| A name that is up for most of the time | The same job: three days of hanging outweigh five runs of an hour |
| Whatever runs when a night starts | A batch that overruns the default start at noon, which is when a forecast matters most |
| **A name with as many long stints as nights with short ones, and any run that outlasts the period** | See below |

A stint is a run and its restarts. Counting stints, not hours, lets one hang be outvoted. Counting short ones by the night keeps a server that
crashes ten times in an hour from outvoting its own four days.

We first allowed 30 minutes for a restart. A job that runs every quarter of an hour was then a stream, and one that runs every hour was not,
though both put the night's end just before the next night's start. It is now 90 minutes, and both are streams.

Seventeen further forms, tried by a second model, found three faults in the first version:

| Form | It gave | Cause, and the change |
|---|---|---|
| A nightly job of 13 hours that runs across the night's start, and has not begun tonight | A forecast 20 hours early, and no word of the job | Only tonight's and the running jobs were named. Every name that is left out now is |
| A job of six hours that ran well twice, and in between hung until its next run was due | The job left out | The hang and the next run made one stint, which tied the vote. A run that is long by itself now ends its stint |
| A new server that was restarted on its first night, and still runs | A forecast 13 hours late | Its run was known to have lasted only until that night's last start. It is now known to have lasted until tonight began |

## What it gets wrong

A batch job of over 18 hours is left out, as is one of over 12 that runs across a night's start. So is [a whole batch that recurs hourly](bugs/hourly-batch-is-no-batch.md) under a
`period` of a day. A server that is up for ten hours a day is a batch job. Times cannot settle those, so the forecast names what it leaves out, and
`batch` in a rule decides. Nothing new is stored.
