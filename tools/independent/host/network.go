package host

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// These harm only the packets between machines. Clients and the gateway, on 127.0.0.1, still reach a machine,
// which is when it could do most harm.

func address(machine []*Node) string {
	host, _, err := net.SplitHostPort(machine[0].Listen)
	must(err)
	return host
}

func to(machine []*Node) string {
	return fmt.Sprintf("ip daddr %s ip saddr != { 127.0.0.1, %[1]s }", address(machine))
}

func from(machine []*Node) string {
	return fmt.Sprintf("ip saddr %s ip daddr != { 127.0.0.1, %[1]s }", address(machine))
}

func between(sender, receiver []*Node) string {
	return fmt.Sprintf("ip saddr %s ip daddr %s", address(sender), address(receiver))
}

// cut drops what a machine receives from the others, and perhaps what it sends them.
func cut(machine []*Node, isBothWays bool) (mend func() bool) {
	if isBothWays {
		return drop(to(machine), from(machine))
	}
	return drop(to(machine))
}

func losePackets(machine []*Node, percent int) (mend func() bool) {
	return drop(to(machine)+byChance(percent), from(machine)+byChance(percent))
}

func byChance(percent int) string { return fmt.Sprint(" numgen random mod 100 < ", percent) }

// drop filters out the packets that fit any of the matches. Mending says whether there were any.
func drop(matches ...string) (mend func() bool) {
	rules := ""
	for _, match := range matches {
		rules += match + " counter drop;"
	}
	run("nft", "table ip cut { chain input { type filter hook input priority 0; "+rules+" }; }")
	return func() bool {
		counters := run("nft", "list table ip cut")
		run("nft", "delete table ip cut")
		return regexp.MustCompile("packets [1-9]").Match(counters)
	}
}

// delayPackets routes what a machine sends into a TUN device, and hands each packet back to the kernel later.
// That works on kernels without netem.
func delayPackets(machine []*Node, delay time.Duration) (mend func() bool) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	device, queue := openDetour(address(machine)), make(chan packet, 1<<16)
	var delayed atomic.Int64
	go func() {
		defer close(queue)
		for buffer := make([]byte, 1<<16); ; {
			length, err := device.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{time.Now().Add(delay), slices.Clone(buffer[:length])}
		}
	}()
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			if _, err := device.Write(p.bytes); err == nil && p.bytes[0]>>4 == 4 {
				delayed.Add(1)
			}
		}
	}()
	return func() bool {
		run("sh", "-ec", "ip rule del pref 2; ip rule del pref 1; ip rule del pref 1; ip rule add pref 0 lookup local; ip rule del pref 3")
		time.Sleep(2 * delay)
		must(device.Close())
		return delayed.Load() > 100
	}
}

// The local routing table comes first unless it is moved, and `iif lo` keeps packets that return from going round again.
const detour = `
	cd /proc/sys/net/ipv4/conf
	echo 1 >detour/route_localnet; echo 1 >detour/accept_local; echo 0 >detour/rp_filter; echo 0 >all/rp_filter
	ip link set detour mtu 65000 up
	ip route add default dev detour table 100
	ip rule add pref 1 to 127.0.0.1 lookup local
	ip rule add pref 1 to $0 lookup local
	ip rule add pref 2 from $0 iif lo lookup 100
	ip rule add pref 3 lookup local
	ip rule del pref 0`

func openDetour(source string) *os.File {
	descriptor, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(err)
	request := struct {
		name  [syscall.IFNAMSIZ]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], "detour")
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(errno)
	}
	run("sh", "-ec", detour, source)
	return os.NewFile(uintptr(descriptor), "detour")
}
