package io.foreflow.lab.harness.storm.load;

import java.util.function.LongConsumer;

/** Something that an agent does, some time after the storm's start. It is told when it was due. */
record Step(long offsetNanos, LongConsumer action) {}
