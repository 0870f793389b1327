apiVersion: v2
name: baton
description: Disaggregated prefill and decode for vLLM
version: 0.2.0
kubeVersion: ">=1.30.0-0"
