package io.foreflow.common.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection, as Linux's tables of this machine's sockets show it.
 *
 * @param uid its owner, which means nothing unless {@link #isHeld}
 */
public record TcpSocket(InetSocketAddress local, InetSocketAddress remote, long uid, long inode) {
    private static final String ESTABLISHED = "01";
    private static final String LISTENING = "0A";
    private static final Logger LOG = LoggerFactory.getLogger(TcpSocket.class);

    /** A table is not read in one instant, so on a busy machine it may lack a socket that is there. */
    public static List<TcpSocket> established() {
        return inState(ESTABLISHED);
    }

    public static List<TcpSocket> listening() {
        return inState(LISTENING).stream().distinct().toList();
    }

    private static List<TcpSocket> inState(String state) {
        List<TcpSocket> sockets = new ArrayList<>();
        for (String table : List.of("tcp", "tcp6")) {
            try {
                for (String line : Files.readAllLines(Path.of("/proc/net", table))) {
                    String[] fields = line.strip().split(" +", -1);
                    if (fields[3].equals(state)) {
                        sockets.add(new TcpSocket(
                                parse(fields[1]),
                                parse(fields[2]),
                                Long.parseLong(fields[7]),
                                Long.parseLong(fields[9])));
                    }
                }
            } catch (IOException e) {
                LOG.debug("There is no table {}: {}", table, e.toString());
            }
        }
        return sockets;
    }

    /** Whether a process has accepted or made it, and has not closed it. */
    public boolean isHeld() {
        return inode != 0;
    }

    /** An address is written as 32-bit words, each in the machine's own order. */
    private static InetSocketAddress parse(String field) throws IOException {
        int colon = field.indexOf(':');
        ByteBuffer address = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
        for (int at = 0; at < colon; at += 8) {
            address.putInt(HexFormat.fromHexDigits(field, at, at + 8));
        }
        return new InetSocketAddress(
                InetAddress.getByAddress(address.array()), HexFormat.fromHexDigits(field, colon + 1, field.length()));
    }
}
