package io.foreflow.lab.replay;

import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.util.List;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.server.OneForOneStreamManager;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.shuffle.ExternalShuffleBlockResolver;
import org.apache.spark.network.shuffle.protocol.ExecutorShuffleInfo;
import org.apache.spark.network.util.TransportConf;

/** Spark's own external shuffle service. */
final class ShuffleService {
    private static final String MANAGER = "org.apache.spark.shuffle.sort.SortShuffleManager";

    private final TransportConf conf;
    private final ExternalShuffleBlockResolver resolver;

    ShuffleService(TransportConf conf) throws IOException {
        this.conf = conf;
        this.resolver = new ExternalShuffleBlockResolver(conf, null);
    }

    void listen(Address address) {
        new TransportContext(conf, new ExternalBlockHandler(new OneForOneStreamManager(), resolver))
                .createServer(address.host(), address.port(), List.of());
    }

    void register(ExecutorFiles files) {
        resolver.registerExecutor(files.application(), files.executor(), layoutOf(files));
    }

    static ExecutorShuffleInfo layoutOf(ExecutorFiles files) {
        return new ExecutorShuffleInfo(files.localDirs(), ExecutorFiles.SUBDIRECTORIES, MANAGER);
    }

    void forget(String application) {
        resolver.applicationRemoved(application, false);
    }
}
