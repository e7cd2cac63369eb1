package io.foreflow.common.net;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import java.net.InetSocketAddress;

/** An address that cannot be listened on. */
public final class ListenException extends BadInputException {
    /** {@code EX_TEMPFAIL}, after which the shipped units start a node again. */
    public static final int TRY_AGAIN = 75;

    private static final long serialVersionUID = 1L;

    private final boolean late;

    private ListenException(Address address, String reason, boolean late) {
        super("cannot listen on " + address + ": " + reason);
        this.late = late;
    }

    /** Looks the name up, and so may block. */
    public static InetSocketAddress resolve(Address address) {
        InetSocketAddress resolved = address.resolve();
        if (resolved.isUnresolved()) {
            throw new ListenException(address, "the name does not resolve", true);
        }
        return resolved;
    }

    public static ListenException of(Address address, Throwable cause) {
        return Network.isOwn(address.resolve().getAddress())
                ? new ListenException(
                        address,
                        String.valueOf(cause.getMessage()).replaceFirst("^bind.*?: ", "")
                                + "; is Foreflow, or another program, running there already?",
                        false)
                : new ListenException(address, "this machine does not have that address", true);
    }

    /** A name or an address may only be late, as when a node starts before its network has. */
    @Override
    public int exitStatus() {
        return late ? TRY_AGAIN : super.exitStatus();
    }
}
