apiVersion: batch/v1
kind: CronJob
metadata:
  name: tenure-backup
spec:
  schedule: "17 */6 * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      activeDeadlineSeconds: 3600
      backoffLimit: 2
      template:
        metadata:
          labels: {app.kubernetes.io/name: tenure-backup}
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            runAsGroup: 65532
            fsGroup: 65532
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: backup
              image: tenure
              args: [backup, /backups, --keep=8, --timeout=1m, --certs=/certs, "--discovery=dns:tenure:7400"]
              envFrom:
                - configMapRef: {name: tenure-backup, optional: true} # It sets TENURE_BACKUP_KEY.
              resources:
                requests: {cpu: 500m, memory: 256Mi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: certs, mountPath: /certs, readOnly: true}
          volumes:
            - {name: backups, persistentVolumeClaim: {claimName: tenure-backups}}
            - {name: certs, secret: {secretName: tenure-backup, defaultMode: 0440}}
