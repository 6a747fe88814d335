# A validator's disks, and a pod in which to run `setup` or `migrate` while it is stopped. See docs/operators/deploying.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: tidewater-validator }
spec:
  accessModes: [ReadWriteOncePod]
  resources: { requests: { storage: 32Gi } }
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
kind: Pod
metadata: { name: tidewater-setup }
spec:
  terminationGracePeriodSeconds: 1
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
      command: [sleep, infinity]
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
