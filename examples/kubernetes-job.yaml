# Trains with torchrun on a Helm release named embedps: two pods of four workers each. Put in your own image and script.

apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {job-name: train}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  # Gives the pods their ranks, and the names train-0.train and train-1.train.
  completionMode: Indexed
  completions: 2
  parallelism: 2
  template:
    spec:
      subdomain: train
      restartPolicy: Never
      containers:
        - name: train
          image: embedps-trainer:0.5.0
          command:
            - torchrun
            - --nnodes=2
            - --nproc-per-node=4
            - --node-rank=$(RANK_OF_POD)
            - --master-addr=train-0.train
            - examples/movielens/train.py
          env:
            - name: RANK_OF_POD
              valueFrom: {fieldRef: {fieldPath: "metadata.annotations['batch.kubernetes.io/job-completion-index']"}}
            - {name: EMBEDPS_ADDRESS, value: "embedps-0.embedps:7400,embedps-1.embedps:7400,embedps-2.embedps:7400"}
            - name: EMBEDPS_TOKEN
              valueFrom: {secretKeyRef: {name: embedps-train, key: token}}
          resources:
            requests: {cpu: "4", memory: 4Gi}
