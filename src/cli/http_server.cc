#include "cli/http_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "common/error.h"
#include "runtime/network/address.h"

namespace epochstore::cli {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Collector = std::function<Result<std::string>()>;

constexpr int kMaxConnectionCount = 16;
constexpr std::chrono::seconds kTransferTimeout{10};

http::response<http::string_body> make_response(const http::request<http::empty_body>& request,
                                                const Collector& collect) {
  http::response<http::string_body> response(http::status::ok, request.version());
  if (request.method() != http::verb::get ||
      request.target().substr(0, request.target().find('?')) != "/metrics") {
    response.result(http::status::not_found);
    response.body() = "expected GET /metrics\n";
  } else if (auto text = collect(); text.is_ok()) {
    response.body() = *std::move(text);
  } else {
    response.result(http::status::service_unavailable);
    response.body() = text.status().to_string() + '\n';
  }
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

asio::awaitable<void> serve_connections(tcp::acceptor& acceptor, const Collector& collect) {
  while (true) {
    try {
      boost::beast::tcp_stream stream(co_await acceptor.async_accept(asio::use_awaitable));
      boost::beast::flat_buffer buffer;
      http::request<http::empty_body> request;
      stream.expires_after(kTransferTimeout);
      co_await http::async_read(stream, buffer, request, asio::use_awaitable);
      auto response = make_response(request, collect);
      stream.expires_after(kTransferTimeout);
      co_await http::async_write(stream, response, asio::use_awaitable);
    } catch (const boost::system::system_error&) {
      continue;  // A malformed request or a timeout ends only its own connection.
    }
  }
}

}  // namespace

Status serve_metrics(const std::string& address, const Collector& collect) {
  const auto parts = split_address(address);
  RETURN_IF_ERROR(parts);
  try {
    asio::io_context context;
    const auto endpoints = tcp::resolver(context).resolve(parts->host, std::to_string(parts->port));
    tcp::acceptor acceptor(context, endpoints.begin()->endpoint());
    asio::signal_set signals(context, SIGINT, SIGTERM);
    signals.async_wait([&](const auto& /*error*/, int /*signal_number*/) { context.stop(); });
    for (int index = 0; index < kMaxConnectionCount; ++index) {
      asio::co_spawn(context, serve_connections(acceptor, collect), asio::detached);
    }
    context.run();
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "listen on {}: {}", address, error.code().message());
  }
}

}  // namespace epochstore::cli
