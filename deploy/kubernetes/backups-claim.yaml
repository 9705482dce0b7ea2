# Apply this once, by itself. The kustomization leaves it out, so that `kubectl delete -k` does not delete the backups.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tenure-backups
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi} # Nine times the state, for --keep=8.
