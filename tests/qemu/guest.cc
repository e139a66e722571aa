// A Multiboot kernel that rewrites 1 MiB for ever, and checks each page first. After each pass it writes '.' to its
// serial port, or 'X' once any page has been wrong. It boots in a fraction of a second, even under emulation.
//
// Once a test has written to kRequest, it says '1', and from then on writes to one page and nothing else.
namespace {

constexpr unsigned kFirstPage = 8 << 20;
constexpr unsigned kRequest = 24 << 20;
constexpr unsigned kPages = 256;
constexpr unsigned kPageSize = 4096;
constexpr unsigned short kSerialPort = 0x3f8;
constexpr unsigned kIdleTurns = 200'000;
constexpr unsigned kMagic = 0x1badb002;

[[gnu::used, gnu::section(".text.header")]] const unsigned kHeader[] = {kMagic, 0, 0 - kMagic};

[[gnu::always_inline]] inline void say(char letter) {
  asm volatile("outb %0, %1" : : "a"(letter), "d"(kSerialPort));
}

}  // namespace

extern "C" [[noreturn]] void run() {
  char verdict = '.';
  for (unsigned pass = 0;; ++pass) {
    for (unsigned page = 0; page < kPages; ++page) {
      auto* word = reinterpret_cast<volatile unsigned*>(kFirstPage + page * kPageSize);
      if (pass > 0 && *word != pass + page) verdict = 'X';
      *word = pass + 1 + page;
    }
    say(verdict);
    for (unsigned turn = 0; turn < kIdleTurns; ++turn) asm volatile("");
    if (*reinterpret_cast<volatile unsigned*>(kRequest) != 0) break;
  }
  say('1');
  for (unsigned count = 0;; ++count) *reinterpret_cast<volatile unsigned*>(kFirstPage) = count;
}

asm(".text; .globl _start; _start: mov $0x400000, %esp; call run");
