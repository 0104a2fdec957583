// Asio's own code, compiled once instead of in every file that uses it.
#include <utility>

#include <boost/asio/impl/src.hpp>
#include <boost/asio/ssl/impl/src.hpp>
