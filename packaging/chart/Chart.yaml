apiVersion: v2
name: headwater
description: The hubs of one Headwater run
version: 0.5.0
appVersion: 0.5.0
