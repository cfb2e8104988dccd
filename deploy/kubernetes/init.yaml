# Forms the cluster. Create it once, by hand, and keep it out of anything that applies manifests again and again:
# if all volumes were ever lost, it would put an empty cluster in the place of your tables.

apiVersion: batch/v1
kind: Job
metadata:
  name: embedps-init
spec:
  backoffLimit: 3
  template:
    spec:
      restartPolicy: Never
      containers:
        - name: init
          image: embedps:0.4.0
          # A pod may take minutes to move with its volume. That is better waited for than rebuilt.
          args: [init, --nodes=3, --shards=24, --grace=5m]
          env:
            - {name: EMBEDPS_ADDRESS, value: "embedps-0.embedps:7400"}
            - name: EMBEDPS_TOKEN
              valueFrom: {secretKeyRef: {name: embedps, key: token}}
