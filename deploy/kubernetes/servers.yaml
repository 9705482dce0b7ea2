# Gives each server a name, and is the nodes' discovery record. It balances nothing: callers reach each server directly.
apiVersion: v1
kind: Service
metadata:
  name: tenure
  labels: {app.kubernetes.io/name: tenure}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A server becomes ready only by reaching the others.
  selector: {app.kubernetes.io/name: tenure}
  ports:
    - {name: grpc, port: 7400}
    - {name: raft, port: 7401}
    - {name: https, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tenure
spec:
  maxUnavailable: 1
  # Every server is unready during an election, so being unready must not be leave to evict it.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app.kubernetes.io/name: tenure}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tenure
spec:
  serviceName: tenure
  # A new pod counts as a reboot, and among three servers a reboot beside a dead one stops the cluster.
  replicas: 5
  podManagementPolicy: Parallel # None is ready alone, so they could not start in order.
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: tenure}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tenure}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # Those are TENURE_* variables too.
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tenure}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tenure}
      containers:
        - name: tenure
          image: tenure
          args: [serve]
          env:
            - {name: TENURE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            # Empty, unless Kubernetes copies this label from the node to the pod.
            - {name: TENURE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: TENURE_LISTEN, value: ":7400"}
            - {name: TENURE_ADVERTISE, value: "$(TENURE_NAME).tenure.$(NAMESPACE).svc:7400"}
            - {name: TENURE_DATA_DIR, value: /data/tenure}
            - {name: TENURE_WITNESS_DIR, value: /witness}
            - {name: TENURE_CERTS, value: /certs}
            - {name: TENURE_LOG_FORMAT, value: json}
            # Go heeds only a limit. It would size the guards against floods for all of the machine's cores.
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            # For commands that are run in the pod.
            - {name: TENURE_DISCOVERY, value: "dns:tenure.$(NAMESPACE).svc:7400"}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: raft, containerPort: 7401}
            - {name: https, containerPort: 7402}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          resources:
            # No limit on CPU: a throttled server looks to the others like a dead one.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: witness, mountPath: /witness}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        # It outlasts the container and not the pod, so a server that crashes need not wait for one that is down.
        - {name: witness, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: certs, secret: {secretName: tenure-server, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
