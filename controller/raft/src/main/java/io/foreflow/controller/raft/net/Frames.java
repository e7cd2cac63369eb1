package io.foreflow.controller.raft.net;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.Network;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.replica.Hello;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.DecoderException;

/** What both ends of a replica's connection share. It begins with a {@link Hello} each way. */
final class Frames {
    static final int VERSION = 1;

    private static final int FRAME_MAX_BYTES = ReplicatedLog.ENTRY_MAX_BYTES + (1 << 16);

    private Frames() {}

    static void install(Channel channel, ChannelHandler... handlers) {
        channel.pipeline()
                .addLast(new ByteCounts(), new MessageReader(Hello.parser(), FRAME_MAX_BYTES))
                .addLast(handlers)
                .addLast(CloseOnError.INSTANCE);
    }

    static Hello hello(int replica, int replicaCount) {
        return Hello.newBuilder()
                .setVersion(VERSION)
                .setReplica(replica)
                .setReplicaCount(replicaCount)
                .build();
    }

    /** Throws unless the other end is the replica that it claims to be, in a cluster of the same size. */
    static void requireReplica(Channel channel, Hello hello, int replicaCount) {
        require(hello.getVersion() == VERSION, "it speaks version " + hello.getVersion() + ", not " + VERSION);
        require(
                hello.getReplicaCount() == replicaCount,
                "it lists " + hello.getReplicaCount() + " replicas, not " + replicaCount);
        NodeId claimed = new NodeId(NodeId.Role.CONTROLLER, hello.getReplica());
        require(
                claimed.index() >= 0 && claimed.index() < replicaCount && Network.isFrom(channel, claimed),
                "it may not speak as " + claimed);
    }

    static void require(boolean condition, String refusal) {
        if (!condition) {
            throw new DecoderException(refusal);
        }
    }
}
