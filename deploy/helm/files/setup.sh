# Brings the StatefulSet $NAME to $NODES nodes of its newest template. The arguments are options for `embedps init`.
# It may be ended at any step, and run again. What it must remember is in the StatefulSet's annotations:
#   embedps/job           the job in charge; no other can change the StatefulSet any more
#   embedps/formed        that `init` is done, so that lost volumes never turn into an empty cluster
#   embedps/drained-from  the first node that a job may have drained
set -euo pipefail
shopt -s inherit_errexit

account=/var/run/secrets/kubernetes.io/serviceaccount
core=api/v1/namespaces/$NAMESPACE
nodes=apis/apps/v1/namespaces/$NAMESPACE/statefulsets/$NAME

api() {
    curl --silent --show-error --cacert $account/ca.crt --header "Authorization: Bearer $(<$account/token)" \
        --connect-to "kubernetes.default.svc:443:$server" "https://kubernetes.default.svc/$1" "${@:2}"
}
get() { api "$1" --fail-with-body; }
post() { api "$1" --json @- --output /dev/null --write-out '%{http_code}'; }
patch() {
    api "$nodes" --fail --output /dev/null --request PATCH --header "Content-Type: application/$1+json" --data "$2"
}
change() {
    patch json-patch '[{"op": "test", "path": "/metadata/annotations/embedps~1job", "value": "'"$JOB"'"},
        {"op": "add", "path": "'"$1"'", "value": '"$2"'}]'
}
remember() { change "/metadata/annotations/embedps~1$1" "\"$2\""; }
recall() { get "$nodes" | jq -r --arg key "embedps/$1" '.metadata.annotations[$key] // ""'; }
# The cluster's nodes with numbers in this range, for which the condition holds.
members() {
    embedps status --json | jq -r --arg name "$NAME" --argjson first "$1" --argjson beyond "$2" '
        .nodes[] | select('"$3"') | .address
        | select(capture("^" + $name + "-(?<nth>[0-9]+)\\.").nth | tonumber | . >= $first and . < $beyond)'
}
# It leaves a secret that exists as it is. Secrets outlive the release, as the volumes do.
offer_secret() {
    local code
    code=$(jq -Rs --arg name "$1" '{metadata: {name: $name}, stringData: {token: rtrimstr("\n")}}' | post "$core/secrets")
    [[ $code == 201 || $code == 409 ]] || { echo "creating the secret $1 failed with status $code" >&2 && false; }
}
# The disruption budget refuses an eviction with status 429 until the other pods are ready.
replace_pods() {
    local newest pods pod code
    while sleep 2; do
        newest=$(get "$nodes" | jq -r 'select(.status.observedGeneration == .metadata.generation).status.updateRevision')
        [[ $newest ]] || continue
        # All that are not ready, and one that is.
        pods=$(get "$core/pods?labelSelector=app=$NAME,controller-revision-hash!=$newest" | jq -r '
            def is_ready: any(.status.conditions[]?; .type == "Ready" and .status == "True");
            .items | map(select(is_ready | not))[], map(select(is_ready))[:1][] | .metadata.name')
        [[ $pods ]] || return 0
        for pod in $pods; do
            code=$(jq -n --arg name "$pod" '{apiVersion: "policy/v1", kind: "Eviction", metadata: {name: $name}}' |
                post "$core/pods/$pod/eviction")
            echo "evicting $pod, which has an earlier template: status $code"
        done
    done
}

server=$KUBERNETES_SERVICE_HOST
[[ $server != *:* ]] || server=[$server]
server+=:$KUBERNETES_SERVICE_PORT
patch merge-patch '{"metadata": {"annotations": {"embedps/job": "'"$JOB"'"}}}'

head -c 24 /dev/urandom | base64 | offer_secret "$NAME"
EMBEDPS_TOKEN=$(get "$core/secrets/$NAME" | jq -r '.data.token | @base64d')
export EMBEDPS_TOKEN
for role in train read; do
    embedps token --role $role | offer_secret "$NAME-$role"
done

present=$(get "$nodes" | jq .spec.replicas)
if ((present < NODES)); then
    echo "growing from $present to $NODES pods"
    change /spec/replicas "$NODES"
fi

# Each may wait for the other, if the first template could not start all pods.
replace_pods &
formed=$(recall formed)
if [[ ! $formed ]]; then
    # A cluster may exist already, on volumes that an earlier release has left.
    embedps init --nodes="$NODES" --timeout=30m "$@" || embedps status
    remember formed true
fi
wait $!

first=$(recall drained-from)
if ((${first:-$NODES} < NODES)); then
    echo "waiting for the nodes from number $first on, to give them their share again"
    until up=$(members "$first" "$NODES" .up | wc -l) && ((up == NODES - first)); do sleep 2; done
    members "$first" "$NODES" true | xargs embedps drain --undo
    remember drained-from "$NODES"
fi

if ((present > NODES)); then
    remember drained-from "$NODES"
    # Only the end of a drain shows that the catalog has left them too. A pod that starts late may join meanwhile.
    while :; do
        members "$NODES" "$present" true | xargs --no-run-if-empty embedps drain
        leaving=$(members "$NODES" "$present" '.state == "active" or .replicas > 0')
        [[ $leaving ]] || break
    done
    echo "shrinking from $present to $NODES pods"
    change /spec/replicas "$NODES"
fi
echo "waiting for all pods to be ready"
until get "$nodes" | jq -e ".status.readyReplicas == $NODES and .status.replicas == $NODES" >/dev/null; do sleep 2; done
echo "the cluster has $NODES nodes of the newest template"
