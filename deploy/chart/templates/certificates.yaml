{{- if not .Values.existingSecret }}
{{- /* The authority is made once, and each upgrade signs a new token with it. */}}
{{- $name := include "foreflow.secret" . }}
{{- $authority := dict }}
{{- $latest := 0 }}
{{- with (lookup "v1" "Secret" .Release.Namespace $name).data }}
{{- $authority = buildCustomCert (get . "authority.pem") (get . "authority.key") }}
{{- $latest = get . "voiding-assumed" | b64dec | atoi }}
{{- else }}
{{- $authority = genCA "Foreflow authority" 7300 }}
{{- end }}
{{- $token := genSignedCert "token" nil nil (int .Values.tokenDays) $authority }}
{{- $operator := genSignedCert "operator0" nil nil 730 $authority }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  annotations:
    # Nodes' keys and controllers' claims outlast a release, and are of no use under another authority.
    helm.sh/resource-policy: keep
data:
  authority.pem: {{ $authority.Cert | b64enc }}
  authority.key: {{ $authority.Key | b64enc }}
  token.pem: {{ print $token.Cert $token.Key $authority.Cert | b64enc }}
  # Helm's tokens go by their dates. A token revocation goes beyond this, the latest of them, whatever the clocks say.
  voiding-assumed: {{ max $latest (sub (now | unixEpoch) 1) | toString | b64enc }}
  operator0.pem: {{ $operator.Cert | b64enc }}
  operator0.key: {{ $operator.Key | b64enc }}
{{- end }}
