package io.foreflow.lab.harness.storm.outcome;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long after they were due fetches reached each stage. */
public final class Delays {
    public enum Stage {
        /** Handed to the agent's client. What this takes is the load generator's own lag. */
        ANNOUNCED,
        ASSIGNED,
        ACKNOWLEDGED,
        /** Both assigned and acknowledged. */
        ANSWERED,
        /** Counted from {@link #ANNOUNCED} and not from when it was due, as is the next. */
        ASSIGNED_AFTER_HANDOVER,
        ANSWERED_AFTER_HANDOVER
    }

    private final Histogram[] micros = new Histogram[Stage.values().length];

    public Delays() {
        Arrays.setAll(micros, stage -> new Histogram(3));
    }

    @JsonCreator
    static Delays decode(Map<Stage, byte[]> encoded) throws DataFormatException {
        Delays delays = new Delays();
        for (Map.Entry<Stage, byte[]> stage : encoded.entrySet()) {
            delays.microsTo(stage.getKey())
                    .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(stage.getValue()), 0));
        }
        return delays;
    }

    @JsonValue
    Map<Stage, byte[]> encode() {
        Map<Stage, byte[]> encoded = new EnumMap<>(Stage.class);
        for (Stage stage : Stage.values()) {
            ByteBuffer buffer = ByteBuffer.allocate(microsTo(stage).getNeededByteBufferCapacity());
            encoded.put(stage, Arrays.copyOf(buffer.array(), microsTo(stage).encodeIntoCompressedByteBuffer(buffer)));
        }
        return encoded;
    }

    public void record(long announcedNanos, long assignedNanos, long acknowledgedNanos) {
        microsTo(Stage.ANNOUNCED).recordValue(announcedNanos / 1000);
        microsTo(Stage.ASSIGNED).recordValue(assignedNanos / 1000);
        microsTo(Stage.ACKNOWLEDGED).recordValue(acknowledgedNanos / 1000);
        long answeredNanos = Math.max(assignedNanos, acknowledgedNanos);
        microsTo(Stage.ANSWERED).recordValue(answeredNanos / 1000);
        microsTo(Stage.ASSIGNED_AFTER_HANDOVER).recordValue((assignedNanos - announcedNanos) / 1000);
        microsTo(Stage.ANSWERED_AFTER_HANDOVER).recordValue((answeredNanos - announcedNanos) / 1000);
    }

    public Delays plus(Delays other) {
        Delays sum = new Delays();
        for (Stage stage : Stage.values()) {
            sum.microsTo(stage).add(microsTo(stage));
            sum.microsTo(stage).add(other.microsTo(stage));
        }
        return sum;
    }

    public Latency latencyTo(Stage stage) {
        return Latency.of(microsTo(stage));
    }

    private Histogram microsTo(Stage stage) {
        return micros[stage.ordinal()];
    }
}
