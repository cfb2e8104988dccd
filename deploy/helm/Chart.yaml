apiVersion: v2
name: embedps
description: A replicated parameter server for huge embedding tables
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.31.0-0"
