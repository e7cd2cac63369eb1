package io.foreflow.controller.watch;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** What the live page cannot find out by itself. */
public record PageSettings(
        @Setting(
                value = "Each replica's status address, in order of number, for links between their pages. By default,"
                        + " the hosts of 'replica.peers' with this replica's status port.",
                byDefault = "[]")
        List<Address> controllers,

        @Setting(
                value = "URLs of JSON that lists applications by 'id' and 'name', such as a Spark master's /json/ or"
                        + " a ResourceManager's /ws/v1/cluster/apps?states=RUNNING.",
                byDefault = "[]")
        List<String> applications) {
    public static final PageSettings DEFAULT = new PageSettings(List.of(), List.of());

    public PageSettings {
        for (String url : applications) {
            if (!List.of("http", "https", "file")
                    .contains(String.valueOf(URI.create(url).getScheme()))) {
                throw new IllegalArgumentException("applications: '" + url + "' is no http, https or file URL");
            }
        }
    }

    /** Fills in the default for {@code controllers}. */
    public PageSettings orLinkingTo(List<Address> peers, Optional<Address> ownStatus) {
        return !controllers.isEmpty() || ownStatus.isEmpty()
                ? this
                : new PageSettings(
                        peers.stream()
                                .map(peer ->
                                        new Address(peer.host(), ownStatus.get().port()))
                                .toList(),
                        applications);
    }
}
