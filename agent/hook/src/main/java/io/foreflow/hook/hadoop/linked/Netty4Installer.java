package io.foreflow.hook.hadoop.linked;

import io.foreflow.hook.PrivateFields;
import io.foreflow.hook.gate.Book;
import io.foreflow.hook.hadoop.OpenBlocks;
import io.foreflow.hook.hadoop.Replies;
import io.foreflow.hook.netty.linked.NettyConnection;
import io.foreflow.hook.netty.linked.Unmarking;
import io.netty.channel.Channel;
import java.util.function.BiConsumer;

/** Puts a handler next to Hadoop's own, where a block is still an open file whatever the encryption. */
public final class Netty4Installer implements BiConsumer<Object, Object> {
    private static final String NAME = "foreflow";

    private final Book book;

    public Netty4Installer(Book book) {
        this.book = book;
    }

    @Override
    public void accept(Object initializer, Object socket) {
        Channel channel = (Channel) socket;
        // The compiler's bridge method has the same name, and calls the real one.
        if (channel.pipeline().get(NAME) == null) {
            Replies replies = new Replies(
                    book,
                    new NettyConnection(channel),
                    ((Number) PrivateFields.read(initializer, "handlerContext", "activeConnections"))::intValue,
                    (Integer) PrivateFields.read(initializer, "handlerContext", "maxShuffleConnections"),
                    OpenBlocks::readersOf);
            channel.pipeline().addBefore("shuffle", NAME, new Netty4Handler(replies));
            Unmarking.install(channel, replies.gate());
        }
    }
}
