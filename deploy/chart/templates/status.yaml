# `helm test RELEASE --logs` shows every agent's status.
apiVersion: v1
kind: Pod
metadata:
  name: {{ .Release.Name }}-status
  annotations:
    helm.sh/hook: test
spec:
  {{- with .Values.controller.pod }}{{ toYaml . | nindent 2 }}{{ end }}
  restartPolicy: Never
  serviceAccountName: {{ .Release.Name }}-controller
  automountServiceAccountToken: false
  securityContext: {{ include "foreflow.keeper" . }}
  containers:
    - name: status
      image: {{ include "foreflow.image" . }}
      args: [status, --all, --config, /etc/foreflow/agent.yaml, --certs, /certs]
      securityContext:
        {{- include "foreflow.confined" . | nindent 8 }}
      volumeMounts:
        - {name: settings, mountPath: /etc/foreflow}
        - {name: certs, mountPath: /certs}
  volumes:
    - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
    - {{ include "foreflow.certs" . }}
