"""A RESP server whose reads ignore the transaction's own writes. Usage: buffering_server.py PORT"""

import socketserver
import sys

data = {}


def encode_bulk(text):
    return "$-1" if text is None else f"${len(text)}\r\n{text}"


def encode_array(words):
    return "\r\n".join([f"*{len(words)}", *map(encode_bulk, words)])


class Session(socketserver.StreamRequestHandler):
    def handle(self):
        self.writes = {}
        for header in self.rfile:
            words = [self.read_word() for _ in range(int(header[1:]))]
            self.wfile.write((self.execute_request(*words) + "\r\n").encode("latin-1"))

    def read_word(self):
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2].decode("latin-1")

    def execute_request(self, verb, key="", value=None):
        if verb == "GET":
            return encode_bulk(data.get(key))
        if verb == "SCAN":
            rows = [row for row in data.items() if key <= row[0] < value and row[1] is not None]
            return encode_array([word for row in sorted(rows) for word in row])
        if verb == "FEATURES":
            return encode_array(["append", "delete", "scan"])
        if verb == "BEGIN":
            self.writes = {}
        elif verb in ("PUT", "DELETE"):
            self.writes[key] = value
        elif verb == "APPEND":
            self.writes[key] = ((data | self.writes).get(key) or "") + value
        elif verb == "COMMIT":
            data.update(self.writes)
        return {"PING": "+PONG", "BUILD": encode_bulk("1")}.get(verb, "+OK")


socketserver.ThreadingTCPServer.request_queue_size = 1024
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Session).serve_forever()
