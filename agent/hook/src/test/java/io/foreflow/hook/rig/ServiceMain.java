package io.foreflow.hook.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelOption;
import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.crypto.AuthServerBootstrap;
import org.apache.spark.network.sasl.SecretKeyHolder;
import org.apache.spark.network.server.TransportServerBootstrap;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.shuffle.RemoteBlockPushResolver;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;

/**
 * Spark's own shuffle server, set up from system properties. It prints its port, and then for each empty line its
 * heap, threads and descriptors. Any other line names an application that has ended. It is Java 8.
 */
public final class ServiceMain {
    private ServiceMain() {}

    public static void main(String[] args) throws Exception {
        Map<String, String> settings = new HashMap<>();
        System.getProperties().stringPropertyNames().forEach(name -> settings.put(name, System.getProperty(name)));
        TransportConf conf =
                new TransportConf(settings.getOrDefault("module", "shuffle"), new MapConfigProvider(settings));
        List<TransportServerBootstrap> bootstraps = new ArrayList<>();
        if (settings.containsKey("secret")) {
            bootstraps.add(new AuthServerBootstrap(conf, new Secret(settings.get("secret"))));
        }
        if (settings.containsKey("dscp")) {
            bootstraps.add((channel, calls) -> {
                channel.config().setOption(ChannelOption.IP_TOS, Integer.getInteger("dscp") << 2);
                return calls;
            });
        }
        ExternalBlockHandler handler = new ExternalBlockHandler(conf, null, new RemoteBlockPushResolver(conf, null));
        System.out.println(new TransportContext(conf, handler, true)
                .createServer(settings.getOrDefault("bind", "127.0.0.1"), 0, bootstraps)
                .getPort());
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (!line.isEmpty()) {
                handler.applicationRemoved(line, false);
                continue;
            }
            System.gc();
            System.out.println(
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
                            + " " + ManagementFactory.getThreadMXBean().getThreadCount()
                            + " " + new File("/proc/self/fd").list().length);
        }
        System.exit(0);
    }

    public static final class Secret implements SecretKeyHolder {
        private final String secret;

        public Secret(String secret) {
            this.secret = secret;
        }

        @Override
        public String getSaslUser(String application) {
            return "sparkSaslUser";
        }

        @Override
        public String getSecretKey(String application) {
            return secret;
        }
    }
}
