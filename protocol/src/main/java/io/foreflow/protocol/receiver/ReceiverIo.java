package io.foreflow.protocol.receiver;

import com.google.protobuf.ByteString;
import io.foreflow.common.history.History;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.wire.TopologySummary;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * All that a {@link Receiver} has of the world, apart from the time and the messages that it is handed.
 *
 * @param controllers how many replicas there are
 * @param random must give other numbers after a restart, because it names incarnations and sessions
 * @param ciphers makes a term's from its key
 */
public record ReceiverIo(
        int controllers,
        ControllerLinks wire,
        RandomGenerator random,
        History history,
        Safeguards safeguards,
        TopologySummary topology,
        Function<ByteString, ExcerptCipher> ciphers) {}
