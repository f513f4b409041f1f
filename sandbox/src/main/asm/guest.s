# The code that runs in guests: the vDSO and the socket buffer. SharedPage.CODE is the output of:
#   as guest.s -o guest.o && objcopy -O binary -j .text guest.o guest.bin && xxd -p guest.bin
.intel_syntax noprefix
.set base, .
.set now, base-0x1000
.set wall, base-0x1000+8
.set budget, base-0x1000+16
.set processor, base-0x1000+96

# Clocks 0, 1 and 4 to 7. Other clocks, and a read after the budget has ended, make the system call.
clock_gettime:
 cmp edi,7
 ja 2f
 lea eax,[rdi-2]
 cmp eax,1
 jbe 2f
 dec qword ptr [rip+budget]
 js 2f
 add qword ptr [rip+now],50
 mov rax,[rip+now]
 test edi,edi
 jz 3f
 cmp edi,5
 jne 1f
3: add rax,[rip+wall]
1: xor edx,edx
 mov ecx,1000000000
 div rcx
 mov [rsi],rax
 mov [rsi+8],rdx
 xor eax,eax
 ret
2: mov eax,228
system_call:
 syscall
 ret

gettimeofday:
 test rsi,rsi
 jz 5f
 mov qword ptr [rsi],0
5: test rdi,rdi
 jz 4f
 mov rsi,rdi
 xor edi,edi
 call clock_gettime
 mov rax,[rsi+8]
 xor edx,edx
 mov ecx,1000
 div rcx
 mov [rsi+8],rax
4: xor eax,eax
 ret

time:
 push rdi
 sub rsp,16
 mov rsi,rsp
 xor edi,edi
 call clock_gettime
 pop rax
 pop rdx
 pop rdi
 test rdi,rdi
 jz 6f
 mov [rdi],rax
6: ret

# The later entry points have fixed offsets.
getcpu:
 jmp read_processor
.org getcpu+17,0xcc

cpuid_instruction:
 cpuid

# The fast path of read, write, sendto and recvfrom; see SocketBuffer. eax has the number of the call and
# r11 the address of its syscall instruction. Like that instruction, it changes only rax, rcx and
# r11, and does not use the stack.
.set descriptor, base-0x1000+24
.set implied_flags, base-0x1000+28
.set empty_mask, base-0x1000+32
.set receive_start, base-0x1000+40
.set receive_end, base-0x1000+48
.set send_capacity, base-0x1000+56
.set send_length, base-0x1000+64
.set saved_rsi, base-0x1000+72
.set saved_rdi, base-0x1000+80
.set saved_count, base-0x1000+88
.set receive_buffer, base-0x1000+0x8000
.set send_buffer, base-0x1000+0xc000
.set futex_counts, base-0x1000+0x7000
buffered_call:
  cmp eax,202
  je futex_call
  cmp edi,[rip+descriptor]
  jne slow_path
 test rdx,rdx
 jz slow_path
 mov [rip+saved_rsi],rsi
 mov [rip+saved_rdi],rdi
 test eax,eax
  jz 5f
  cmp eax,45
  je 2f
  cmp eax,1
  je 1f
  cmp eax,44
  jne slow_path
 test r10d,~0xc040 # Flags besides MSG_DONTWAIT, MSG_NOSIGNAL and MSG_MORE
 jnz slow_path
1: cmp rdx,[rip+send_capacity]
 ja slow_path
 lea rdi,[rip+send_buffer]
 mov rcx,rdx
 rep movsb
 mov qword ptr [rip+send_capacity],0
 mov [rip+send_length],rdx
 mov rax,rdx
 jmp 4f
2: test r10d,~0x40 # Flags besides MSG_DONTWAIT
 jnz slow_path
 test r8,r8
 jnz slow_path
5:
  mov rcx,[rip+receive_end]
 sub rcx,[rip+receive_start]
 jz 3f
 cmp rcx,rdx
 cmova rcx,rdx
 mov [rip+saved_count],rcx
 mov rdi,rsi
 lea rsi,[rip+receive_buffer]
 add rsi,[rip+receive_start]
 rep movsb
 mov rax,[rip+saved_count]
 add [rip+receive_start],rax
 jmp 4f
3: xor ecx,ecx  # read has no flags
  test eax,eax
  cmovnz ecx,r10d
  or ecx,[rip+implied_flags]
 test ecx,[rip+empty_mask]
 jz slow_path
 mov dword ptr [rip+empty_mask],0
 mov rax,-11 # EAGAIN
4: add r11,2
# The supervisor continues here after a fault of rep movsb.
restore_registers:
 mov rsi,[rip+saved_rsi]
 mov rdi,[rip+saved_rdi]
slow_path:
 jmp r11

# A private FUTEX_WAKE returns 0 if no thread waits in the address's slot; see FutexTable.
futex_call:
  cmp esi,129
  jne slow_path
  test dil,3
  jnz slow_path
  mov eax,edi
  shr eax,10
  xor eax,edi
  and eax,0xffc
  lea rcx,[rip+futex_counts]
  cmp dword ptr [rcx+rax],0
  mov eax,202
  jne slow_path
  dec qword ptr [rip+budget]
  js slow_path
  xor eax,eax
  add r11,2
  jmp r11

read_processor:
 mov eax,[rip+processor]
 test rdi,rdi
 jz 7f
 mov [rdi],eax
7: xor eax,eax
 test rsi,rsi
 jz 8f
 mov [rsi],eax
8: ret
