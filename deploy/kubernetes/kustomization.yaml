# kubectl apply -k deploy/kubernetes; see docs/operate/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tenure
resources: [servers.yaml, backups.yaml]
images:
  # There is no public image. Build deploy/Dockerfile, push it, and name it here.
  - {name: tenure, newName: registry.invalid/tenure, newTag: v0.0.0}
