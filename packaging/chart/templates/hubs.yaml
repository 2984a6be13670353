{{- /* Reads the cluster file, and makes the objects of _machine.tpl for each machine that runs here. */}}
{{- $cluster := fromToml .Values.cluster }}
{{- if not $cluster.region }}
  {{- fail (printf "cluster is no cluster file (%s); use --set-file cluster=DIR/cluster.toml" (default "it has no [[region]]" $cluster.Error)) }}
{{- end }}

{{- /* A hub tells its sites of its removal, so its pods stay for the upgrade that brings that news. */}}
{{- $leaving := .Values.leaving }}
{{- $installed := lookup "v1" "ConfigMap" .Release.Namespace .Release.Name | dig "data" "cluster.toml" "" | fromToml }}
{{- range $installed.region }}
  {{- if not .removed }}{{ $leaving = append $leaving .name }}{{ end }}
{{- end }}

{{- $removed := list }}
{{- $voters := 0 }}
{{- $known := list }}
{{- $names := list }}
{{- $caps := dict }}
{{- range $place, $region := $cluster.region }}
  {{- $known = append $known $region.name }}
  {{- if dig "replica" (lt $place 8) $region }}{{ $voters = add1 $voters }}{{ end }}
  {{- if hasKey $region "caps" }}
    {{- /* They must be an inline table, which toToml can't write. */}}
    {{- $pairs := list }}
    {{- range $site, $cap := $region.caps }}{{ $pairs = append $pairs (print (toJson $site) "=" (toJson $cap)) }}{{ end }}
    {{- $_ := set $caps (print "caps of " $region.name) (print "{" (join "," $pairs) "}") }}
    {{- $_ := set $region "caps" (print "caps of " $region.name) }}
  {{- end }}
  {{- if $region.removed }}{{ $removed = append $removed $region.name }}{{ end }}
  {{- $here := and (or (not $region.removed) (has $region.name $leaving)) (or (not $.Values.regions) (has $region.name $.Values.regions)) }}
  {{- range $number, $machine := default (list $region) $region.machine }}
    {{- $name := printf "%s-%s-%d" $.Release.Name $region.name $number | lower | replace "_" "-" | replace "." "-" }}
    {{- $ports := dict }}
    {{- range $kind := list "hub" "site" "peer" }}
      {{- with get $machine (print $kind "_address") }}
        {{- $port := splitList ":" . | last }}
        {{- $_ := set $ports $kind $port }}
        {{- $_ := set $machine (print $kind "_listen") (print "[::]:" $port) }}
        {{- if hasPrefix "127.0.0.1:" . }}{{ $_ := set $machine (print $kind "_address") (print $name ":" $port) }}{{ end }}
      {{- end }}
    {{- end }}
    {{- $_ := set $machine "metrics_address" (print "[::]:" $.Values.metricsPort) }}
    {{- if $here }}
      {{- if or (gt (len $name) 52) (has $name $names) }}
        {{- fail (printf "the name %s has over 52 characters, or fits two regions; rename the release or the region" $name) }}
      {{- end }}
      {{- $names = append $names $name }}
      {{- $spare := sub $number (dig "hub" "stripes" 1 $cluster) }}
      {{- $role := ternary (print "--stripe=" $number) (print "--spare=" $spare) (lt $spare 0) }}
{{ include "headwater.machine" (dict "Values" $.Values "release" $.Release.Name "name" $name "region" $region.name "role" $role "ports" $ports) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- range concat .Values.regions .Values.leaving }}
  {{- if not (has . $known) }}{{ fail (printf "the cluster file has no region %q" .) }}{{ end }}
{{- end }}
{{- if lt (int $voters) (int .Values.leastVoters) }}
  {{- fail (printf "the cluster file has %d voters, so one eviction during another outage would stop the run; add regions, or accept that with --set leastVoters=%d" $voters $voters) }}
{{- end }}
{{- $text := toToml $cluster }}
{{- range $mark, $table := $caps }}{{ $text = replace (quote $mark) $table $text }}{{ end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
data:
  cluster.toml: {{ toJson $text }}
---
# One eviction at a time, and none while any machine is not ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: headwater, app.kubernetes.io/instance: {{ quote .Release.Name }}}
    {{- with $removed }}
    matchExpressions: [{key: headwater/region, operator: NotIn, values: {{ toJson . }}}]
    {{- end }}
