package io.foreflow.controller.watch;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import java.util.List;
import java.util.Optional;

/** What the live page cannot find out by itself. */
public record PageSettings(
        @Setting(
                value = "Each replica's status address, in order of number, for links between their pages. By default,"
                        + " the hosts of 'replica.peers' with this replica's status port.",
                byDefault = "[]")
        List<Address> controllers) {

    /** Fills in the default for {@code controllers}. */
    public PageSettings orLinkingTo(List<Address> peers, Optional<Address> ownStatus) {
        return !controllers.isEmpty() || ownStatus.isEmpty()
                ? this
                : new PageSettings(peers.stream()
                        .map(peer -> new Address(peer.host(), ownStatus.get().port()))
                        .toList());
    }
}
