apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-settings
data:
  agent.yaml: |
    {{- include "foreflow.settings" (list . "agent") | nindent 4 }}
  controller.yaml: |
    {{- include "foreflow.settings" (list . "controller") | nindent 4 }}
