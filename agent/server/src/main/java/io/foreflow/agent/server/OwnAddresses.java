package io.foreflow.agent.server;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds listening addresses that would take each other's clients. The kernel would not refuse them, since a supervisor
 * lends one socket to all who ask for its address. Names are looked up, so each call may block.
 */
public final class OwnAddresses {
    private OwnAddresses() {}

    /** Throws if two of the gateway's addresses clash, or if its front would not find the proxy or keep a server from its port. */
    public static void requireApart(GatewayConfig gateway) {
        if (gateway.proxy()
                .filter(proxy -> proxy.front().isPresent() && proxy.listen().port() == 0)
                .isPresent()) {
            throw new BadInputException(
                    "'front' cannot pass fetches to port 0; give the proxy's 'listen' a port of its own");
        }
        List<Address> all =
                Stream.concat(gateway.addresses(), frontOf(gateway).stream()).toList();
        for (int i = 0; i < all.size(); i++) {
            for (Address earlier : all.subList(0, i)) {
                if (clash(earlier, all.get(i))) {
                    throw new BadInputException("'gateway' listens twice on port " + earlier.port() + ", at " + earlier
                            + " and at " + all.get(i) + "; give each 'listen' and 'front' its own");
                }
            }
        }
        frontOf(gateway)
                .filter(front ->
                        gateway.services().stream().anyMatch(service -> ServerChange.leadsTo(service.server(), front)))
                .ifPresent(front -> {
                    throw new BadInputException("'front' is " + front + ", which is a service's 'server'");
                });
    }

    /** Whether the one's front is where the other listens. */
    public static boolean frontDisplaces(GatewayConfig gateway, GatewayConfig other) {
        return frontOf(gateway).filter(front -> listensAt(other, front)).isPresent();
    }

    /** Whether their fronts differ, and only one of the two can be bound. */
    public static boolean frontsClash(GatewayConfig gateway, GatewayConfig other) {
        return frontOf(gateway)
                .flatMap(front -> frontOf(other).filter(others -> !others.equals(front) && clash(front, others)))
                .isPresent();
    }

    /** Whether the agent itself takes clients of that address. */
    public static boolean listensAt(GatewayConfig gateway, Address address) {
        return gateway.addresses().anyMatch(listen -> clash(address, listen));
    }

    public static Optional<Address> frontOf(GatewayConfig gateway) {
        return gateway.proxy().flatMap(GatewayConfig.Proxy::front);
    }

    static boolean clash(Address one, Address other) {
        return one.port() != 0 && (ServerChange.leadsTo(one, other) || ServerChange.leadsTo(other, one));
    }
}
