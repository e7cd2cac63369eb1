package io.foreflow.hook.hadoop.linked;

import io.foreflow.hook.PrivateFields;
import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Link;
import io.foreflow.hook.hadoop.OpenBlocks;
import io.foreflow.hook.hadoop.Replies;
import java.util.Collection;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.BiConsumer;
import org.jboss.netty.channel.ChannelHandlerContext;

/** Puts a handler next to Hadoop's own, as {@link Netty4Installer} does. */
public final class Netty3Installer implements BiConsumer<Object, Object> {
    private final Book book;
    /** Netty 3's threads have no timers. */
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, task -> Link.newThread("foreflow-hook-timer", task));

    public Netty3Installer(Book book) {
        this.book = book;
        timer.setRemoveOnCancelPolicy(true);
    }

    @Override
    public void accept(Object shuffle, Object shufflesContext) {
        ChannelHandlerContext context = (ChannelHandlerContext) shufflesContext;
        Replies replies = new Replies(
                book,
                new Netty3Connection(context.getChannel(), timer),
                ((Collection<?>) PrivateFields.read(shuffle, "this$0", "accepted"))::size,
                (Integer) PrivateFields.read(shuffle, "this$0", "maxShuffleConnections"),
                OpenBlocks::readersOf);
        context.getPipeline().addBefore(context.getName(), "foreflow", new Netty3Handler(replies));
    }
}
