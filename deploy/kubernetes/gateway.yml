# One venue's gateway. See docs/operators/deploying.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: tidewater-gateway }
spec:
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 16Gi } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: tidewater-gateway }
spec:
  serviceName: tidewater-gateway
  replicas: 1
  # Otherwise a pod that is not ready is never replaced by one that would be.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: tidewater-gateway } }
  template:
    metadata: { labels: { app: tidewater-gateway } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: tidewater
          image: tidewater
          args:
            - gateway
            - --genesis=/run/genesis/genesis.toml
            - --key=/run/key/venue.key
            - --token-file=/run/key/token
            - --journal=journal
            - --listen=0.0.0.0:7410
          env: [{ name: TIDEWATER_LOG_FORMAT, value: json }]
          ports: [{ name: http, containerPort: 7410 }]
          readinessProbe: { httpGet: { path: /health, port: http }, timeoutSeconds: 15 }
          resources: { requests: { cpu: 1, memory: 1Gi } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/tidewater }
            - { name: key, mountPath: /run/key, readOnly: true }
            - { name: genesis, mountPath: /run/genesis, readOnly: true }
      volumes:
        - { name: state, persistentVolumeClaim: { claimName: tidewater-gateway } }
        - { name: key, secret: { secretName: tidewater-gateway, defaultMode: 288 } } # 0440
        - { name: genesis, configMap: { name: tidewater-genesis } }
---
apiVersion: v1
kind: Service
metadata: { name: tidewater-gateway }
spec:
  selector: { app: tidewater-gateway }
  # While it cannot pay, it still answers with the reason, and for cycles that are final.
  publishNotReadyAddresses: true
  ports: [{ name: http, port: 7410 }]
---
# The token is not encrypted, so only pods with this label may call.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: tidewater-gateway }
spec:
  podSelector: { matchLabels: { app: tidewater-gateway } }
  ingress:
    - from: [{ podSelector: { matchLabels: { tidewater-gateway: caller } } }]
