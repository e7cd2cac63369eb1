package io.foreflow.controller.planner.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A whole {@link RunLog}, as a snapshot or a backup holds it. Unlike one {@link RunLogChange}, it keeps the runs encoded.
 *
 * @param rest all but the runs
 */
public record SavedLog(PackedRuns runs, RunLogChange rest) {
    private static final int PIECE_RUNS = 1000;

    /** Takes a log piece by piece. */
    public static final class Builder {
        private final RunLogChange.Builder rest = RunLogChange.newBuilder();
        private final List<JobRun> unpacked = new ArrayList<>();
        private PackedRuns runs = PackedRuns.EMPTY;

        public Builder add(RunLogChange piece) {
            rest.mergeFrom(piece.toBuilder().clearRuns().build());
            piece.getRunsList().forEach(this::add);
            return this;
        }

        private void add(JobRun run) {
            unpacked.add(run);
            if (unpacked.size() >= PIECE_RUNS) {
                pack();
            }
        }

        public SavedLog build() {
            pack();
            return new SavedLog(runs, rest.build());
        }

        private void pack() {
            runs = runs.with(unpacked);
            unpacked.clear();
        }
    }

    public static SavedLog of(RunLogChange whole) {
        return new Builder().add(whole).build();
    }

    /** Reads a {@link RunLogChange} up to the stream's limit. It never holds all its bytes, nor all its runs decoded. */
    public static SavedLog parse(CodedInputStream fields) throws IOException {
        Builder log = new Builder();
        UnknownFieldSet.Builder rest = UnknownFieldSet.newBuilder();
        while (fields.getBytesUntilLimit() > 0) {
            int tag = fields.readTag();
            if (WireFormat.getTagFieldNumber(tag) == RunLogChange.RUNS_FIELD_NUMBER) {
                log.add(fields.readMessage(JobRun.parser(), ExtensionRegistryLite.getEmptyRegistry()));
            } else if (tag == 0 || !rest.mergeFieldFrom(tag, fields)) {
                throw new InvalidProtocolBufferException("the log of runs is cut short");
            }
        }
        return log.add(RunLogChange.parseFrom(rest.build().toByteString())).build();
    }

    /** Whether the run is missing here, or tells more than the one that is here. */
    public boolean lacks(JobRun run) {
        return runs.find(run).map(held -> RunLog.addsTo(run, held)).orElse(true);
    }

    /** The patterns of the orders to forget that keep any of these runs out of a log, but for runs that would stay out anyway. */
    public Set<String> patternsKeptOutBy(List<Forgetting> standing) {
        Forgettings orders = new Forgettings(standing);
        Forgettings own = new Forgettings(rest.getForgettingsList());
        return runs.stream()
                .map(HeapRoom::awaitFor)
                .filter(run -> run.getEndMillis() != 0 && own.covering(run).isEmpty())
                .flatMap(run -> orders.covering(run).stream())
                .map(order -> JobNames.fromStored(order.getPattern()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The change that makes this log from an empty one. */
    public RunLogChange toChange() {
        return rest.toBuilder().addAllRuns(runs).build();
    }

    /** The bytes of that change. It copies no run. */
    public ByteString toByteString() {
        return runs.toByteString().concat(rest.toByteString());
    }
}
