# One validator, whose disk validator-setup.yml has prepared. See docs/operators/deploying.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: tidewater-validator }
spec:
  serviceName: tidewater-validator
  replicas: 1
  # Otherwise a pod that is not ready is never replaced by one that would be.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: tidewater-validator } }
  template:
    metadata: { labels: { app: tidewater-validator } }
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
          args: [node, --config, config.toml]
          env: [{ name: TIDEWATER_LOG_FORMAT, value: json }]
          ports:
            - { name: peers-tcp, containerPort: 7400 }
            - { name: peers-udp, containerPort: 7400, protocol: UDP }
            - { name: api, containerPort: 7401 }
          # It has no probe of liveness, since a start may rightly wait ten minutes, and a restart ends no stall.
          readinessProbe: { httpGet: { path: /health, port: api, scheme: HTTPS } }
          resources: { requests: { cpu: 2, memory: 8Gi } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/tidewater }
            - { name: notes, mountPath: /var/lib/tidewater/second-disk }
            - { name: key, mountPath: /var/lib/tidewater/validator.key, subPath: validator.key, readOnly: true }
      volumes:
        - { name: state, persistentVolumeClaim: { claimName: tidewater-validator } }
        - { name: notes, persistentVolumeClaim: { claimName: tidewater-validator-notes } }
        - { name: key, secret: { secretName: tidewater-validator, defaultMode: 288 } } # 0440
---
# The notes that a restart needs once the data is lost. Both of a validator's files have this claim,
# so that either can be applied first. Choose a storage class that does not fail with the data's.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: tidewater-validator-notes }
spec:
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 1Gi } }
---
apiVersion: v1
kind: Service
metadata: { name: tidewater-validator }
spec:
  selector: { app: tidewater-validator }
  type: LoadBalancer
  # It becomes healthy only once its peers can reach it.
  publishNotReadyAddresses: true
  # It rations connections by the caller's address, so it must see that.
  externalTrafficPolicy: Local
  ports:
    - { name: peers-tcp, port: 7400 }
    - { name: peers-udp, port: 7400, protocol: UDP }
    - { name: api, port: 7401 }
