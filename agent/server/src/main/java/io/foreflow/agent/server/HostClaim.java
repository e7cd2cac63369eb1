package io.foreflow.agent.server;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;

/** Keeps two agents of one machine from speaking for the same host, where each would take the lease from the other. */
public final class HostClaim {
    private HostClaim() {}

    /** It is a name in Linux's abstract namespace, which needs no disk and lasts until the process ends. */
    public static void take(AgentConfig config) {
        if (config.controllers().isEmpty()) {
            return;
        }
        List<String> controllers =
                config.controllers().stream().map(Address::toString).sorted().toList();
        try {
            Epoll.ensureAvailability();
            Socket.newSocketDomain()
                    .bind(new DomainSocketAddress("\0foreflow-agent" + config.host() + "-" + controllers.hashCode()));
        } catch (IOException e) {
            throw new BadInputException(
                    "another agent on this machine is already host " + config.host()
                            + "; run one agent, and list every shuffle port under its 'gateway.services'",
                    e);
        }
    }
}
