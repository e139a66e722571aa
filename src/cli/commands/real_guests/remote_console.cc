// One thread reads and another types, each with a client of its own. To the terminal they look like a guest's socket.
#include "cli/commands/real_guests/remote_console.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "cli/local/console.h"
#include "cli/output/screen.h"
#include "hypervisor/console.h"

namespace baton::cli {
namespace {

using Stub = Client::Stub;
using hypervisor::kMostConsoleBytes;

// The guest is paused, or has yet to read what was typed before.
constexpr Duration kTypeAgainAfter = 20ms;
// So that a guest which writes without end still gets its input.
constexpr int kMostReadsOfHistory = 32;

class RemoteConsole {
 public:
  RemoteConsole(Context& context, std::string session)
      : reader_(context.client()), typist_(reader_.access(), context.flags.timeout), session_(std::move(session)) {
    int ends[2];
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
      throw Error(Exit::kFailed, "cannot make a socket: " + std::system_category().message(errno));
    ours_ = Descriptor{ends[0]};
    terminals_ = Descriptor{ends[1]};
  }

  void show_history() {
    for (int reads = 0; reads < kMostReadsOfHistory; ++reads) {
      const std::string text = read();
      print(text);
      if (text.size() < kMostConsoleBytes) break;
    }
  }

  // Throws whatever has ended the session, unless the user has.
  void attach() {
    std::array threads{in_thread(&RemoteConsole::copy_output), in_thread(&RemoteConsole::copy_input)};
    const ConsoleEnd ended = [this] {
      // Also if the output cannot be written, or the threads would never end.
      const absl::Cleanup end_threads = [this] { hang_up(); };
      return attach_terminal(terminals_);
    }();
    for (std::future<void>& thread : threads) ended == ConsoleEnd::kByUser ? thread.wait() : thread.get();
  }

  // Another VM may have its name by now, so only the session can tell.
  bool is_deleted() try {
    read();
    return false;
  } catch (const Error& error) {
    return error.exit() == Exit::kNotFound;
  }

 private:
  std::future<void> in_thread(void (RemoteConsole::*copy)()) {
    return std::async(std::launch::async, [this, copy] {
      try {
        std::invoke(copy, this);
      } catch (const Error&) {
        hang_up();
        throw;
      }
    });
  }

  void hang_up() {
    over_ = true;
    ::shutdown(ours_.get(), SHUT_RDWR);
  }

  std::string read() {
    v1::UseConsoleRequest request;
    request.set_session(session_);
    request.set_stream(stream_);
    request.set_output_offset(output_offset_);
    const v1::UseConsoleResponse answer = reader_.call(&Stub::UseConsole, request);
    if (request.stream() != 0 && answer.stream() != request.stream()) {
      fmt::print(stderr, "\r\nbaton: the guest has been started again\r\n");
    } else if (request.stream() != 0 && answer.output_offset() > output_offset_) {
      fmt::print(stderr, "\r\nbaton: {} bytes of output were missed\r\n", answer.output_offset() - output_offset_);
    }
    stream_ = answer.stream();
    output_offset_ = answer.output_offset() + answer.output().size();
    return answer.output();
  }

  void copy_output() {
    while (!over_) {
      const std::string text = read();
      ::send(ours_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    }
  }

  // Input stays in the socket until the guest's process has it, which is how the terminal can tell.
  void copy_input() {
    std::array<char, kMostConsoleBytes> typed{};
    v1::UseConsoleRequest request;
    request.set_session(session_);
    for (ssize_t length = 0; (length = ::recv(ours_.get(), typed.data(), typed.size(), MSG_PEEK)) > 0 && !over_;) {
      request.set_stream(stream_);
      request.set_input(typed.data(), length);
      const v1::UseConsoleResponse answer = typist_.call(&Stub::UseConsole, request);
      // What was typed for a guest that has since been started again is dropped.
      const auto all = static_cast<size_t>(length);
      const size_t done = answer.stream() == request.stream() ? std::min<size_t>(answer.input_taken(), all) : all;
      if (done > 0) ::recv(ours_.get(), typed.data(), done, 0);
      request.set_input_offset(request.input_offset() + done);
      if (done < all) std::this_thread::sleep_for(kTypeAgainAfter);
    }
  }

  Client& reader_;
  Client typist_;
  const std::string session_;
  Descriptor ours_;
  Descriptor terminals_;
  std::atomic<uint64_t> stream_ = 0;
  uint64_t output_offset_ = 0;
  std::atomic<bool> over_ = false;
};

bool has_ended(Client& client, const std::string& name) try {
  const v1::Vm::State state = client.get(&Stub::GetVm, name).state();
  return state == v1::Vm::STOPPED || state == v1::Vm::DELETING;
} catch (const Error& error) {
  return error.exit() == Exit::kNotFound;
}

}  // namespace

void attach_to_console(Context& context, const std::string& vm) {
  // It has no idempotency key. With an earlier command's, what is typed here would pass for a repeat of what that
  // typed.
  v1::ChangeRequest request;
  request.set_name(vm);
  request.set_etag(context.etag(vm));
  RemoteConsole console(context, context.client().call(&Stub::OpenConsole, request).id());
  console.show_history();
  try {
    console.attach();
  } catch (const Error& error) {
    // A call is refused from the moment that the VM begins to stop, or to be deleted.
    const bool is_over = error.exit() == Exit::kRefused && (has_ended(context.client(), vm) || console.is_deleted());
    if (!is_over && error.exit() != Exit::kNotFound) throw;
    fmt::print(stderr, "\n{} has stopped.\n", vm);
  }
}

}  // namespace baton::cli
