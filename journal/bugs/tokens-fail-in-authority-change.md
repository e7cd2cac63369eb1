# Tokens failed during a change of authority

**Found by** a model that tested joining.

**How it showed.** After the first step a new token admitted no host, and after the second the old one admitted none.

**Cause.** A token trusted only the authority that had signed it, and the controllers' certificates were from the other.

**Fix.** A new token has every trusted authority. A controller keeps its certificate from the earlier authority, and shows it at the roster's door unless the asker names the new one in its TLS greeting. Renewing controllers only at the third step would have split them as each got the file.

**Cost.** A controller whose directory is new since the second step has no earlier certificate, so old tokens wait while it leads.

**Test.** `WhoMayJoinTest.tokensOfBothAuthoritiesAdmitHostsUntilTheFirstIsDropped`.
