apiVersion: v2
name: headwater
description: The hubs of one Headwater run
version: 0.3.0
appVersion: 0.3.0
