package io.foreflow.hook.spark.linked;

import io.foreflow.hook.gate.Book;
import io.foreflow.hook.netty.linked.Progress;
import io.netty.channel.Channel;
import java.util.function.BiConsumer;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.util.TransportConf;

/** Puts a handler between Spark's decoder and Spark's own handler, where messages are plain whatever the encryption. */
public final class SparkInstaller implements BiConsumer<Object, Object> {
    private static final String NAME = "foreflow";

    private final Book book;
    private final ChunkNames names;
    private final MissingFiles missing = new MissingFiles();

    public SparkInstaller(Book book) throws ReflectiveOperationException {
        this.book = book;
        names = new ChunkNames();
    }

    @Override
    public void accept(Object context, Object socket) {
        Channel channel = (Channel) socket;
        TransportConf settings = ((TransportContext) context).getConf();
        // Clients and Spark's RPC servers are set up by the same code, and one of its overloads calls the other.
        if (channel.parent() != null
                && settings.getModuleName().equals("shuffle")
                && channel.pipeline().get(NAME) == null) {
            Progress progress = new Progress();
            channel.pipeline()
                    .addBefore("encoder", NAME + "-progress", progress)
                    .addBefore(
                            "handler",
                            NAME,
                            new SparkHandler(
                                    book,
                                    names,
                                    channel,
                                    progress,
                                    missing,
                                    settings.maxChunksBeingTransferred() < Long.MAX_VALUE));
        }
    }
}
