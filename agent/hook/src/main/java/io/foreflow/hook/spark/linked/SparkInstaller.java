package io.foreflow.hook.spark.linked;

import io.foreflow.hook.gate.Book;
import io.netty.channel.Channel;
import java.util.function.BiConsumer;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.util.TransportConf;

/** Puts a handler between Spark's decoder and Spark's own handler, where messages are plain whatever the encryption. */
public final class SparkInstaller implements BiConsumer<Object, Object> {
    private static final String NAME = "foreflow";

    private final Book book;
    private final ChunkNames names;
    private final Lookups lookups;

    public SparkInstaller(Book book) throws ReflectiveOperationException {
        this.book = book;
        names = new ChunkNames();
        lookups = new Lookups(book);
    }

    @Override
    public void accept(Object context, Object socket) {
        Channel channel = (Channel) socket;
        TransportConf settings = ((TransportContext) context).getConf();
        // Clients and Spark's RPC servers are set up by the same code, and one of its overloads calls the other.
        if (channel.parent() != null
                && settings.getModuleName().equals("shuffle")
                && channel.pipeline().get(NAME) == null) {
            try {
                channel.pipeline()
                        .addBefore("handler", NAME, new SparkHandler(book, names, lookups, settings, channel));
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
