# The indexer, with its books in SQLite. See docs/operators/deploying.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: tidewater-index }
spec:
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 200Gi } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: tidewater-index }
spec:
  serviceName: tidewater-index
  replicas: 1
  # Otherwise a pod that is not ready is never replaced by one that would be.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: tidewater-index } }
  template:
    metadata: { labels: { app: tidewater-index } }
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
            - index
            - --books=books.db
            - --accounts=/run/key/accounts.csv
            - --genesis=/run/genesis/genesis.toml
            - --key=/run/key/reader.key
            - --metrics-listen=0.0.0.0:7411
          env: [{ name: TIDEWATER_LOG_FORMAT, value: json }]
          ports: [{ name: metrics, containerPort: 7411 }]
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
        - { name: state, persistentVolumeClaim: { claimName: tidewater-index } }
        - { name: key, secret: { secretName: tidewater-index, defaultMode: 288 } } # 0440
        - { name: genesis, configMap: { name: tidewater-genesis } }
---
apiVersion: v1
kind: Service
metadata: { name: tidewater-index }
spec:
  selector: { app: tidewater-index }
  ports: [{ name: metrics, port: 7411 }]
