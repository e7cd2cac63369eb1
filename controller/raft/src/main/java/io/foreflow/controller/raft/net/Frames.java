package io.foreflow.controller.raft.net;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.replica.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import java.io.IOException;

/** What both ends of a replica's connection share. A frame is a 32-bit length and one Protobuf message. */
final class Frames {
    static final int VERSION = 1;

    private static final int FRAME_MAX_BYTES = ReplicatedLog.ENTRY_MAX_BYTES + (1 << 16);

    private Frames() {}

    static void install(Channel channel, ChannelHandler... handlers) {
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(FRAME_MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES))
                .addLast(new Encoder())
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

    /** Encodes straight into the buffer that is sent, where Netty's own encoder would copy megabytes twice. */
    private static final class Encoder extends MessageToByteEncoder<MessageLite> {
        @Override
        protected ByteBuf allocateBuffer(ChannelHandlerContext context, MessageLite message, boolean preferDirect) {
            return context.alloc().ioBuffer(Integer.BYTES + message.getSerializedSize());
        }

        @Override
        protected void encode(ChannelHandlerContext context, MessageLite message, ByteBuf out) throws IOException {
            int length = message.getSerializedSize();
            out.writeInt(length);
            CodedOutputStream coded = CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), length));
            message.writeTo(coded);
            coded.flush();
            out.writerIndex(out.writerIndex() + length);
        }
    }
}
