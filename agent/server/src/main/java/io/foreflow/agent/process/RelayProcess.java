package io.foreflow.agent.process;

import io.foreflow.agent.server.Problems;
import io.foreflow.common.Spool;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.relay.RackRelay;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;

/** The process in which a rack's relay runs, away from any agent's data. It ends when its standard input does. */
public final class RelayProcess {
    private RelayProcess() {}

    /** Takes the address to listen on, and then each controller's, as a host and a port. */
    public static void main(String[] args) throws IOException {
        Spool.installForLog();
        List<Address> addresses = IntStream.range(0, args.length / 2)
                .mapToObj(at -> new Address(args[2 * at], Integer.parseInt(args[2 * at + 1])))
                .toList();
        EventLoop loop = Network.dataLoop("relay");
        new Problems()
                .keepTrying(
                        "This host runs no relay for its rack",
                        () -> new RackRelay(loop, addresses.get(0), addresses.subList(1, addresses.size())));
        System.in.transferTo(OutputStream.nullOutputStream());
        System.exit(0);
    }
}
