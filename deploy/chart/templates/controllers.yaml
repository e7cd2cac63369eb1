{{- $controller := .Values.controller }}
{{- $labels := include "foreflow.labels" (list . "controller") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-controller
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: status, port: 7602}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-controller
spec:
  replicas: {{ $controller.replicas }}
  serviceName: {{ .Release.Name }}-controller
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        foreflow.io/settings: {{ include "foreflow.settings" (list . "controller") | sha256sum | quote }}
    spec:
      {{- with $controller.pod }}{{ toYaml . | nindent 6 }}{{ end }}
      serviceAccountName: {{ .Release.Name }}-controller
      securityContext: {{ include "foreflow.keeper" . }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: controller
          image: {{ include "foreflow.image" . }}
          args: [controller, --config, /etc/foreflow/controller.yaml]
          env:
            - {name: FOREFLOW_JAVA_OPTS, value: {{ $controller.javaOptions | quote }}}
          ports:
            - {name: status, containerPort: 7602}
          # An open port is not enough: an upgrade or a drain must wait until this replica has caught up.
          readinessProbe:
            exec:
              command: [env, FOREFLOW_JAVA_OPTS=, foreflow, ready, --config, /etc/foreflow/controller.yaml]
            timeoutSeconds: 20
          resources:
            requests: {cpu: {{ $controller.cpu }}, memory: {{ $controller.memory }}}
          securityContext:
            {{- include "foreflow.confined" . | nindent 12 }}
          volumeMounts:
            - {name: settings, mountPath: /etc/foreflow}
            - {name: certs, mountPath: /certs}
            - {name: tmp, mountPath: /tmp}
            - {name: data, mountPath: /data}
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {{ include "foreflow.certs" . }}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $controller.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $controller.storage }}}
