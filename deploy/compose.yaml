# Three nodes on one Linux machine. docs/containers.md says how to use this, and what has been tested.

name: embedps

x-environment: &environment
  EMBEDPS_TOKEN: ${EMBEDPS_TOKEN:?set EMBEDPS_TOKEN to a random secret}
  # For `init`, and for `docker compose exec node1 embedps status`.
  EMBEDPS_ADDRESS: 172.30.74.11:7400,172.30.74.12:7400,172.30.74.13:7400
  # A container's own /dev/shm is emptied at each restart, which would make every restart look like a reboot.
  EMBEDPS_MARK_DIR: /marks

x-node: &node
  image: embedps:0.5.0
  environment: *environment
  restart: unless-stopped
  # Time to hand over the shards that it leads, and with memory durability to write its rows out.
  stop_grace_period: 15m
  # The three share one machine. Without a limit each would count on most of its memory.
  mem_limit: ${EMBEDPS_NODE_MEMORY:-2g}
  read_only: true
  # A restore or an import downloads its files from S3 into this.
  tmpfs: [/tmp]
  cap_drop: [ALL]

# Workers connect to every node at the address under which it listens. Fixed addresses work from the host too,
# where the services' names do not resolve.
networks:
  default:
    ipam:
      config:
        - subnet: 172.30.74.0/24

services:
  node1:
    <<: *node
    command: serve --listen 172.30.74.11:7400 --http 0.0.0.0:7480 --data /data --join 172.30.74.11:7400,172.30.74.12:7400,172.30.74.13:7400
    networks: {default: {ipv4_address: 172.30.74.11}}
    volumes: ["data1:/data", "/dev/shm/embedps:/marks"]

  node2:
    <<: *node
    command: serve --listen 172.30.74.12:7400 --http 0.0.0.0:7480 --data /data --join 172.30.74.11:7400,172.30.74.12:7400,172.30.74.13:7400
    networks: {default: {ipv4_address: 172.30.74.12}}
    volumes: ["data2:/data", "/dev/shm/embedps:/marks"]

  node3:
    <<: *node
    command: serve --listen 172.30.74.13:7400 --http 0.0.0.0:7480 --data /data --join 172.30.74.11:7400,172.30.74.12:7400,172.30.74.13:7400
    networks: {default: {ipv4_address: 172.30.74.13}}
    volumes: ["data3:/data", "/dev/shm/embedps:/marks"]

  # Lookups over gRPC. After `init`, start it with `docker compose up -d gateway`.
  gateway:
    <<: *node
    profiles: [gateway]
    command: gateway --listen 172.30.74.20:7500 --http 0.0.0.0:7580 --insecure
    networks: {default: {ipv4_address: 172.30.74.20}}

volumes:
  data1:
  data2:
  data3:
