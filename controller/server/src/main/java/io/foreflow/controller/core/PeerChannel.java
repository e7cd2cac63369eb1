package io.foreflow.controller.core;

import com.google.protobuf.ByteString;
import io.foreflow.common.model.NodeId;
import io.foreflow.controller.feed.Subscriber;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;

/** One receiver's connection, as a {@link Peer} sees it. No method may call back. */
public interface PeerChannel extends Subscriber.Outlet {
    /** Whether the other end has proved that it is this node, or need not. */
    boolean isFrom(NodeId node);

    void send(FromController message);

    /** With no relay to copy the excerpt, a frame is a message like any other. */
    @Override
    default void feed(ByteString excerpt, byte[] stamp) {
        send(FromController.newBuilder()
                .setFrame(FeedFrame.newBuilder().setExcerpt(excerpt).setStamp(ByteString.copyFrom(stamp)))
                .build());
    }

    void close();
}
