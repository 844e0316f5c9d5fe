apiVersion: v2
name: waybill
description: A Waybill cluster with a standby coordinator and autoscaled workers
version: 0.1.0
