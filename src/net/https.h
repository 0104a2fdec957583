// HTTPS for the administrators' API and for etcd: the stream, and how an Error crosses it.
#pragma once

#include "base/async.h"

#include <boost/asio/ssl/error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/status.hpp>

#include "net/identity.h"

namespace gangway::net {

namespace http = boost::beast::http;

struct HttpsStream {
  HttpsStream(asio::ip::tcp::socket socket, Credentials& credentials);

  // These three are for a client. connect() returns who has answered.
  Task<Identity> connect(std::string address);
  Task<> send(std::string_view route, std::string_view host, std::string_view json);
  bool was_peer_revoked();  // whether that is why connect() has failed

  // Whatever is begun from now on fails once this has passed, and closes the stream.
  void allow(Duration time) { tls.next_layer().expires_after(time); }

  asio::ssl::stream<boost::beast::tcp_stream> tls;
  boost::beast::flat_buffer buffer;
  Identity peer;  // whom connect() has returned
};

http::status status_for(Error::Kind kind);
Error::Kind kind_for(http::status status);

}  // namespace gangway::net
