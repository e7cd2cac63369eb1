package io.foreflow.protocol.client;

import com.google.protobuf.ByteString;
import io.foreflow.common.net.ThisMachine;
import io.foreflow.wire.Machine.Card;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** This machine's network cards. They are listed at the first join, since the network may not be up at the start. One thread owns it. */
final class Cards implements Supplier<List<Card>> {
    private static final int ADDRESSES_MAX = 8;

    private final List<Card> found = new ArrayList<>();

    @Override
    public List<Card> get() {
        try {
            if (found.isEmpty()) {
                for (NetworkInterface card : ThisMachine.interfaces()) {
                    add(card);
                }
            }
        } catch (SocketException e) {
            LoggerFactory.getLogger(Cards.class).debug("Cannot list the network cards", e);
        }
        return found;
    }

    private void add(NetworkInterface card) throws SocketException {
        byte[] hardware = card.getHardwareAddress();
        if (hardware != null) {
            card.inetAddresses()
                    .filter(address -> !address.isLinkLocalAddress())
                    .limit(ADDRESSES_MAX - found.size())
                    .forEach(address -> found.add(Card.newBuilder()
                            .setAddress(address.getHostAddress())
                            .setHardware(ByteString.copyFrom(hardware))
                            .build()));
        }
    }
}
