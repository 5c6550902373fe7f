services:
  - class: org.yamcs.http.HttpServer
    args:
      address: 127.0.0.1
      port: ${http_port}
dataDir: data
secretKey: test-only
instances:
  - orbital
