package io.foreflow.lab.contract;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.foreflow.common.model.NodeId;

/** What the replay's driver and hosts say to each other, as Spark's driver and executors would. No agent sees it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Message.Hello.class),
    @JsonSubTypes.Type(Message.Open.class),
    @JsonSubTypes.Type(Message.Close.class),
    @JsonSubTypes.Type(Message.RunMap.class),
    @JsonSubTypes.Type(Message.RunReducer.class),
    @JsonSubTypes.Type(Message.Output.class),
    @JsonSubTypes.Type(Message.Reduced.class),
    @JsonSubTypes.Type(Message.FetchFailed.class),
    @JsonSubTypes.Type(Message.WrongBytes.class),
    @JsonSubTypes.Type(Message.Pulse.class)
})
public sealed interface Message {
    /** Whose certificate the driver shows. A replay host shows its agent's. */
    NodeId DRIVER = NodeId.OPERATOR;

    /** A host's first words after each start. */
    record Hello(int host) implements Message {}

    /** Starts the job's executor on a host. */
    record Open(int job) implements Message {}

    /** Stops the job's executor and deletes its files. */
    record Close(int job) implements Message {}

    /** {@code serial} numbers the job's task attempts. */
    record RunMap(int job, int map, int attempt, int serial) implements Message {}

    /** {@code serial} numbers the job's task attempts. */
    record RunReducer(int job, int partition, int attempt, int serial) implements Message {}

    /** A map has finished: from its host to the driver, and from there to the reducers' hosts. */
    record Output(int job, int map, long taskId) implements Message {
        /** In place of a task id: the output was lost, and the map will run again. */
        public static final long NONE = -1;
    }

    /** A reducer has checked all its blocks and done its compute. */
    record Reduced(int job, int partition, long verifiedBytes) implements Message {}

    /** A reducer has ended, because every retry of a fetch failed. */
    record FetchFailed(int job, int partition, int map, long taskId) implements Message {}

    /** A reducer has ended, because a block was not what its map wrote. */
    record WrongBytes(int job, int partition, int map) implements Message {}

    /** A host's heartbeat, with what its tasks have seen since the last one. */
    record Pulse(long fetchedBytes, long retries, long waitMaxNanos, long fetchMaxNanos, long mapLateMaxNanos)
            implements Message {
        public static final Pulse ZERO = new Pulse(0, 0, 0, 0, 0);

        public Pulse plus(Pulse other) {
            return new Pulse(
                    fetchedBytes + other.fetchedBytes,
                    retries + other.retries,
                    Math.max(waitMaxNanos, other.waitMaxNanos),
                    Math.max(fetchMaxNanos, other.fetchMaxNanos),
                    Math.max(mapLateMaxNanos, other.mapLateMaxNanos));
        }
    }
}
