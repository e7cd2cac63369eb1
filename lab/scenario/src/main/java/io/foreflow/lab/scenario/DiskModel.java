package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Setting;
import java.time.Duration;

/** A disk that slows sharply once it serves too many streams. The product is never told these figures. */
public record DiskModel(
        @Setting(value = "What it gives in all, up to the knee.", byDefault = "150MB/s")
        Rate rate,

        @Setting(value = "The most streams that it serves at full rate.", byDefault = "4", min = 1)
        int knee,

        @Setting(value = "What it gives in all, far above the knee.", byDefault = "40MB/s")
        Rate collapsed,

        @Setting(value = "The disk's time that opening a stream costs.", byDefault = "8ms")
        Duration seek) {

    /** What the disk gives in all while {@code streams} are open. */
    public double bytesPerSecond(int streams) {
        double best = (double) rate.bytesPerSecond();
        if (streams <= knee) {
            return best;
        }
        // A file may lower `rate` alone, and more streams must not then make the disk faster.
        double worst = Math.min(best, (double) collapsed.bytesPerSecond());
        return worst + Math.scalb(best - worst, -2 * Math.min(streams - knee, Long.SIZE));
    }

    /** The same disk with its rates divided by {@code scale}. */
    public DiskModel scaled(int scale) {
        return new DiskModel(
                Cluster.rate((double) rate.bytesPerSecond() / scale),
                knee,
                Cluster.rate((double) collapsed.bytesPerSecond() / scale),
                seek);
    }
}
