package io.foreflow.agent.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.marks.SocketMarks.Flight;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class TcpInfoReaderTest {
    private static final long MILLI = 1_000_000;

    private final TcpInfoReader reader = new TcpInfoReader();
    private final ByteBuffer info = ByteBuffer.allocate(TcpInfoReader.NOTSENT_BYTES + Integer.BYTES)
            .order(ByteOrder.nativeOrder())
            .putInt(TcpInfoReader.UNACKED, 10)
            .putInt(TcpInfoReader.LAST_ACK_MILLIS, 5)
            .putInt(TcpInfoReader.RTO_MICROS, 210_000)
            .putLong(TcpInfoReader.BYTES_ACKED, 5000);

    @Test
    void neitherRepeatedAcknowledgementsNorALongerTimeoutHideAStall() {
        reader.read(info, 0);
        info.put(TcpInfoReader.BACKOFF, (byte) 2).putInt(TcpInfoReader.RTO_MICROS, 840_000);

        assertThat(reader.read(info, 700 * MILLI)).isEqualTo(new Flight(10, 0, 0, 705 * MILLI, 210 * MILLI));
    }

    @Test
    void anUnansweredProbeOfAClosedWindowIsInFlightUnlessItCameTooSoonToBeAnswered() {
        info.putInt(TcpInfoReader.UNACKED, 0)
                .put(TcpInfoReader.PROBES, (byte) 1)
                .put(TcpInfoReader.BACKOFF, (byte) 2);
        assertThat(reader.read(info, 0).packets()).isZero();

        info.put(TcpInfoReader.BACKOFF, (byte) 3);
        assertThat(reader.read(info, 900 * MILLI)).isEqualTo(new Flight(1, 0, 0, 905 * MILLI, 210 * MILLI));

        info.put(TcpInfoReader.PROBES, (byte) 0);
        assertThat(reader.read(info, 925 * MILLI).packets()).isZero();
    }

    @Test
    void anythingNewThatIsAcknowledgedEndsOne() {
        reader.read(info, 0);

        info.putLong(TcpInfoReader.BYTES_ACKED, 6000);
        assertThat(reader.read(info, 700 * MILLI).sinceAcknowledgedNanos()).isEqualTo(5 * MILLI);
        info.putInt(TcpInfoReader.SACKED, 1);
        assertThat(reader.read(info, 900 * MILLI).sinceAcknowledgedNanos()).isEqualTo(5 * MILLI);
    }
}
