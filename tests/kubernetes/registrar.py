"""Tells the kubelet where the driver listens, in place of the sidecar node-driver-registrar, whose image is out of reach."""

from concurrent.futures import ThreadPoolExecutor

import grpc

# The fields 1 to 4 of PluginInfo, which are all short strings.
FIELDS = b"CSIPlugin", b"csi.tarn", b"/var/lib/kubelet/plugins/csi.tarn/socket", b"1.0.0"
INFO = b"".join(bytes([number << 3 | 2, len(text)]) + text for number, text in enumerate(FIELDS, 1))

calls = {
    "GetInfo": grpc.unary_unary_rpc_method_handler(lambda *_: INFO),
    "NotifyRegistrationStatus": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
}
server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("pluginregistration.Registration", calls)])
server.add_insecure_port("unix:/var/lib/kubelet/plugins_registry/csi.tarn-reg.sock")
server.start()
server.wait_for_termination()
