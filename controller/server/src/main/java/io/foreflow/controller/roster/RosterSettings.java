package io.foreflow.controller.roster;

import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** What controllers need so that hosts can join by themselves. */
public record RosterSettings(
        @Setting("The cluster's certificate authority, in PEM.")
        Path authority,

        @Setting("The authority's private key, with which the controllers sign hosts' certificates and their own.")
        Path key,

        @Setting("The site's own authorities, in PEM. A host that has a certificate from one needs no token.")
        Optional<Path> siteAuthority,

        @Setting(
                value = "A host that is silent for this long is retired, and its name is then free.",
                byDefault = "10m")
        Duration retireAfter,

        @Setting(value = "The rate of each host's link.", byDefault = "10Gbit/s")
        Rate nic,

        @Setting(value = "The rate of all of a rack's uplinks together.", byDefault = "160Gbit/s")
        Rate uplink) {}
