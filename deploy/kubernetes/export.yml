# The export of history. See docs/operators/deploying.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: tidewater-export }
spec:
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 200Gi } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: tidewater-export }
spec:
  serviceName: tidewater-export
  replicas: 1
  # Otherwise a pod that is not ready is never replaced by one that would be.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: tidewater-export } }
  template:
    metadata: { labels: { app: tidewater-export } }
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
            - history
            - export
            - history
            - --genesis=/run/genesis/genesis.toml
            - --key=/run/key/reader.key
            - --metrics-listen=0.0.0.0:7412
          env: [{ name: TIDEWATER_LOG_FORMAT, value: json }]
          ports: [{ name: metrics, containerPort: 7412 }]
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
        - { name: state, persistentVolumeClaim: { claimName: tidewater-export } }
        - { name: key, secret: { secretName: tidewater-export, defaultMode: 288 } } # 0440
        - { name: genesis, configMap: { name: tidewater-genesis } }
---
apiVersion: v1
kind: Service
metadata: { name: tidewater-export }
spec:
  selector: { app: tidewater-export }
  ports: [{ name: metrics, port: 7412 }]
