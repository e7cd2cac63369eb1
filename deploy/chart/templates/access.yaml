{{- $name := printf "%s-%s" .Release.Namespace .Release.Name }}
{{- range list "agent" "controller" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $.Release.Name }}-{{ . }}
{{- end }}
{{- if .Values.sparkNamespaces }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}-addresses
rules:
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $name }}-addresses
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}-addresses}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-agent, namespace: {{ .Release.Namespace | quote }}}
{{- end }}
{{- range .Values.sparkNamespaces }}
---
# It carries no traffic. Kubernetes lists each executor's address and node in its endpoint slices, which bear its labels.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-executors
  namespace: {{ . | quote }}
  labels: {foreflow.io/executors: spark}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {spark-role: executor}
{{- if $.Values.controller.listJobs }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}-jobs
  namespace: {{ . | quote }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}-jobs
  namespace: {{ . | quote }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-jobs}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}-controller, namespace: {{ $.Release.Namespace | quote }}}
{{- end }}
{{- end }}
