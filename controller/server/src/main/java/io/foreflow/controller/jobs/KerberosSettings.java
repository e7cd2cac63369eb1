package io.foreflow.controller.jobs;

import io.foreflow.common.settings.Setting;
import java.nio.file.Path;

/** Who the controller is to a secured ResourceManager. */
public record KerberosSettings(
        @Setting("The controller's principal, such as foreflow@EXAMPLE.COM.")
        String principal,

        @Setting("Its keytab, which is read again at each login.")
        Path keytab) {}
