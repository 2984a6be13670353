{{- define "headwater.labels" -}}
{app.kubernetes.io/name: headwater, app.kubernetes.io/instance: {{ quote .release }}, headwater/region: {{ quote .region }}, headwater/machine: {{ .name }}}
{{- end }}

{{- /* One machine of a hub: an address that stays, and a pod with its volume. */}}
{{- define "headwater.machine" -}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{ include "headwater.labels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  # A hub needs the others to become ready.
  publishNotReadyAddresses: true
  selector: {{ include "headwater.labels" . }}
  ports:
    {{- range $kind, $port := .ports }}
    - {name: {{ $kind }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels: {{ include "headwater.labels" . }}
spec:
  replicas: 1
  serviceName: {{ .name }}
  # Otherwise a new image would restart all hubs at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ include "headwater.labels" . }}
  template:
    metadata:
      labels: {{ include "headwater.labels" . }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ int .Values.stopSeconds }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      nodeSelector: {{ get .Values.nodeSelectors .region | default dict | toJson }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {app.kubernetes.io/name: headwater, app.kubernetes.io/instance: {{ quote .release }}}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if .Values.startClaim }}
      # Kubernetes can't mount a claim and a ConfigMap as one folder, so this links to both.
      initContainers:
        - name: link
          image: {{ quote .Values.image }}
          command: [sh, -c, "ln -sf /mnt/start/* /etc/headwater/ && ln -sf /mnt/run/* /etc/headwater/"]
          securityContext: {{ include "headwater.confined" . }}
          volumeMounts: {{ include "headwater.mounts" . }}
      {{- end }}
      containers:
        - name: hub
          image: {{ quote .Values.image }}
          # With an empty volume it catches up, or waits for `headwater begin`.
          command:
            - headwater
            - serve
            - /etc/headwater
            - {{ print "--region=" .region | quote }}
            - {{ .role }}
            - --data=/var/lib/headwater/data
            - --runtime=/run/headwater
          ports:
            - {name: metrics, containerPort: {{ .Values.metricsPort }}}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext: {{ include "headwater.confined" . }}
          volumeMounts: {{ include "headwater.mounts" . }}
      volumes:
        - name: run
          projected:
            defaultMode: 288  # 0440
            sources:
              - configMap: {name: {{ quote .release }}}
              - secret:
                  name: {{ default .release .Values.secret | quote }}
                  items:
                    - key: {{ printf "hub-%s.pem" .region | quote }}
                      path: {{ printf "credentials/hub-%s.pem" .region | quote }}
              - secret:
                  name: {{ default .release .Values.secret | quote }}
                  optional: true
                  items:
                    - {key: revoked, path: credentials/revoked}
        # It must end with the pod. On the volume, it would make a restored snapshot pass for current.
        - name: runtime
          emptyDir: {medium: Memory}
        {{- if .Values.startClaim }}
        - name: start
          persistentVolumeClaim: {claimName: {{ quote .Values.startClaim }}, readOnly: true}
        - name: links
          emptyDir: {}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
{{- end }}

{{- define "headwater.confined" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "headwater.mounts" }}
            - {name: data, mountPath: /var/lib/headwater}
            - {name: runtime, mountPath: /run/headwater}
            {{- if .Values.startClaim }}
            - {name: start, mountPath: /mnt/start, readOnly: true}
            - {name: run, mountPath: /mnt/run, readOnly: true}
            - {name: links, mountPath: /etc/headwater}
            {{- else }}
            - {name: run, mountPath: /etc/headwater, readOnly: true}
            {{- end }}
{{- end }}
