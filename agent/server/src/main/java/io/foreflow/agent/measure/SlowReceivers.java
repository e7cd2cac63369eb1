package io.foreflow.agent.measure;

import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import java.util.Collections;

/**
 * The hosts to which a shuffle's answers backed up the longest. It is a Misra-Gries summary, so its size does not grow with the
 * cluster, and each time is short by at most a ninth of their sum.
 */
final class SlowReceivers {
    private static final int HOSTS_MAX = 8;

    private final Int2LongArrayMap nanosByHost = new Int2LongArrayMap();

    void add(int host, long nanos) {
        nanosByHost.put(host, nanosByHost.get(host) + nanos);
        if (nanosByHost.size() > HOSTS_MAX) {
            long least = Collections.min(nanosByHost.values());
            for (int each : nanosByHost.keySet().toIntArray()) {
                long left = nanosByHost.remove(each) - least;
                if (left > 0) {
                    nanosByHost.put(each, left);
                }
            }
        }
    }

    void tell(ShuffleReport.Builder report) {
        nanosByHost.int2LongEntrySet().fastForEach(host -> {
            if (host.getLongValue() / 1000 > report.getSlowestReceiverMicros()) {
                report.setSlowestReceiver(host.getIntKey()).setSlowestReceiverMicros(host.getLongValue() / 1000);
            }
        });
    }
}
