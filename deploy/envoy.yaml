# Envoy in front of Baton's gateways: `envoy -c deploy/envoy.yaml`. See docs/proxies.md.
static_resources:
  listeners:
    - name: clients
      address: {socket_address: {address: 0.0.0.0, port_value: 8080}}
      filter_chains:
        - filters:
            - name: http
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: baton
                # X-Request-Id is the client's own name for its request, and one that has it needs the ID table.
                generate_request_id: false
                preserve_external_request_id: true
                request_headers_timeout: 10s
                # An answer that is not streamed is silent until it is whole.
                stream_idle_timeout: 14400s
                route_config:
                  virtual_hosts:
                    - name: baton
                      domains: ["*"]
                      routes:
                        - match: {prefix: /v1/requests/}
                          route:
                            cluster: cancels
                            # Envoy drops the request of a client that has gone, but not its copy.
                            request_mirror_policies: [{cluster: cancels}]
                            # A gateway answers a cancel within 110 ms, or else another is asked.
                            retry_policy:
                              retry_on: connect-failure,refused-stream,reset
                              per_try_timeout: 0.15s
                              num_retries: 3
                              retry_back_off: {base_interval: 0.001s}
                              host_selection_retry_max_attempts: 10
                              retry_host_predicate:
                                - name: another-gateway
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                        # By default, Envoy would end every answer after 15 s.
                        - match: {prefix: /}
                          route: {cluster: requests, timeout: 0s}
                # Envoy's own errors, in the form of a gateway's.
                local_reply_config:
                  mappers:
                    - filter:
                        status_code_filter:
                          comparison: {op: GE, value: {default_value: 502, runtime_key: baton.unavailable_from}}
                      status_code: 503
                      body_format_override:
                        content_type: application/json
                        text_format_source:
                          inline_string: '{"error":{"message":"No gateway answered.","type":"server_error","param":null,"code":"unavailable"}}'
                http_filters:
                  - name: router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    # If every gateway lacks something, such as the ID table, requests go to those that can serve the most.
    - name: requests
      lb_policy: CLUSTER_PROVIDED
      common_lb_config: &never-panic
        healthy_panic_threshold: {value: 0}
      cluster_type:
        name: envoy.clusters.aggregate
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.clusters.aggregate.v3.ClusterConfig
          clusters: [zones, last-resort]

    - name: zones
      type: STRICT_DNS
      lb_policy: LEAST_REQUEST
      load_assignment: &gateways
        cluster_name: gateways
        # So that `last-resort` gets no request while any gateway is healthy here.
        policy: {overprovisioning_factor: 100000}
        endpoints:
          - lb_endpoints:
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8000}}}
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8001}}}
      connect_timeout: 0.2s
      common_lb_config: *never-panic
      # By default, Envoy would refuse the 1,025th stream.
      circuit_breakers: &limits
        thresholds: [{max_connections: 10000, max_pending_requests: 100000, max_requests: 100000, max_retries: 100000}]
      typed_extension_protocol_options: &http2
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config:
            http2_protocol_options:
              # A connection stays on one thread of its gateway, so there must be several.
              max_concurrent_streams: 100
              # Clients that stop reading must not use up their connection's window.
              initial_stream_window_size: 65536
              initial_connection_window_size: 16777216
              # A gateway that is silent loses its streams, so that they can be resumed. One that drains keeps them.
              connection_keepalive: {interval: 1s, timeout: 3s}
      # Clients with no key can delay a check by 1 s, and must not take a gateway out.
      health_checks:
        - {http_health_check: {path: /health/zone}, timeout: 2s, interval: 0.5s, no_traffic_interval: 0.5s, unhealthy_threshold: 1, healthy_threshold: 1}

    - name: last-resort
      type: STRICT_DNS
      lb_policy: LEAST_REQUEST
      load_assignment: *gateways
      connect_timeout: 0.2s
      common_lb_config: *never-panic
      circuit_breakers: *limits
      typed_extension_protocol_options: *http2
      health_checks:
        - {http_health_check: {path: /in-service}, timeout: 2s, interval: 0.5s, no_traffic_interval: 0.5s, unhealthy_threshold: 1, healthy_threshold: 1}

    # A gateway that fails /health may still have streams to end.
    - name: cancels
      type: STRICT_DNS
      load_assignment: *gateways
      connect_timeout: 0.15s
      # When none answers its check so soon, as beside a flood of clients with no key, all are tried.
      common_lb_config:
        healthy_panic_threshold: {value: 1}
      circuit_breakers: *limits
      health_checks:
        - {http_health_check: {path: /health/cancels}, timeout: 0.05s, interval: 0.05s, no_traffic_interval: 0.05s, unhealthy_threshold: 1, healthy_threshold: 1}
