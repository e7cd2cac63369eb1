package io.foreflow.agent.scheduler;

import io.foreflow.common.model.MapOutput;
import java.util.List;

/** The partitions of one output that have been announced and have no destination yet, in ascending order. */
public record UnboundOutput(Name name, List<Integer> partitions) {
    /** The same in every process that finds the file. */
    public record Name(long shuffle, long attempt) {
        public static Name of(MapOutput file) {
            return new Name(file.shuffle().key(), file.attempt());
        }
    }
}
