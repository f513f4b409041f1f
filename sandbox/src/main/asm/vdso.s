# The clock functions of the sandbox's vDSO. SharedPage.CODE is the output of:
#   as vdso.s -o vdso.o && objcopy -O binary -j .text vdso.o vdso.bin && xxd -p vdso.bin
.intel_syntax noprefix
.set base, .
.set now, base-0x1000
.set wall, base-0x1000+8
.set budget, base-0x1000+16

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

getcpu:
 xor eax,eax
 test rdi,rdi
 jz 7f
 mov [rdi],eax
7: test rsi,rsi
 jz 8f
 mov [rsi],eax
8: ret

cpuid_instruction:
 cpuid
