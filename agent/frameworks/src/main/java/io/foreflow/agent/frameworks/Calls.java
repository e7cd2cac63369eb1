package io.foreflow.agent.frameworks;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Reads the calls that one framework's server has accepted, in that framework's own encoding. The event loop owns it. */
public interface Calls {
    /** A call that lists blocks, which its client then asks for in that order. */
    interface Opening {
        Shuffle shuffle();

        /** Whose files they are, among those of the shuffle on this host. */
        String writer();

        int blocks();

        /** Gives all of its blocks or none, at once or after looking for their files, and notes that they are wanted. */
        void resolve(Consumer<List<Block>> then);

        /** The same for blocks that were sent some time ago, and so say nothing of what is running. */
        void recall(Consumer<List<Block>> then);
    }

    /** The hook of one of the host's own servers has begun, or has ceased, to tell of that server's calls. */
    default void hooked(boolean begun) {}

    /** Whether the framework's tasks never serve blocks themselves. */
    default boolean reachOnlyServices() {
        return false;
    }

    /** Whether a call that gives no {@link #opening} is for maps' outputs all the same, and so goes without help. */
    default boolean namesOutputs(byte[] call) {
        return false;
    }

    /** A call that opens no stream, such as an executor's registration. Pass on only what a server's own user reports. */
    void accepted(byte[] call);

    /**
     * Empty unless the call names blocks of a shuffle.
     *
     * @param owner if present, the call is believed only about files of this user's
     */
    Optional<Opening> opening(byte[] call, OptionalInt owner);
}
