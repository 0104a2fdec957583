// What the two ends of the administrators' API share: the stream, and how an Error crosses it.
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

  // Whatever is begun from now on fails once this has passed, and closes the stream.
  void allow(Duration time) { tls.next_layer().expires_after(time); }

  asio::ssl::stream<boost::beast::tcp_stream> tls;
  boost::beast::flat_buffer buffer;
};

http::status status_for(Error::Kind kind);
Error::Kind kind_for(http::status status);

}  // namespace gangway::net
